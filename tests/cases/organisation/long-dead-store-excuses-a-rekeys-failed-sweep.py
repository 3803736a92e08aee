"""A store that the organisation left long ago refuses everything. During a later `org rekey`, the present store takes the
new charter, and then refuses the reads of what was said under the last one.

Right: that `rekey` warns that it has not finished, and one that can read them finishes. CONTROL=1 keeps the old store up.
"""

import rig
from organisations import Organisation


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org, store = Organisation(world, "ana"), world.store
        operator, answer = org.operator, store.answer

        def is_finished_by_rekey(url: str) -> bool:
            operator.do("org", "rekey", "--kit-file", org.kit, "--store", url)
            return "has not finished" not in operator.stderr

        old, present = store.parts(2)
        rig.expect(is_finished_by_rekey(old) and is_finished_by_rekey(present), "setting up: a move of the mail")
        before = len(store.log)
        operator.do("fleet")
        hellos = {it.name for it in store.log[before:] if it.method == "GET" and it.name.startswith("/s1/")}
        rig.expect(hellos, "setting up: `fleet` reads nothing on the present store")

        def refuse(who: str, method: str, name: str, headers: rig.Headers, body: bytes) -> rig.Answer:
            is_refused = name in hellos or name.startswith("/s0/") and not rig.CONTROL
            return (403, b"") if is_refused else answer(who, method, name, headers, body)

        store.answer = refuse  # type: ignore[method-assign]
        rig.expect(not is_finished_by_rekey(present), "the `rekey` finishes without reading the last charter's mail")
        hellos.clear()
        rig.expect(is_finished_by_rekey(present), "the dead store keeps every `rekey` from finishing")
        return "only the second finishes"
