"""A revocation waits for the kit, and `recover` said nothing until it had finished that and a whole sync, which took minutes.

Its user waited to revoke the stolen admin. Here the store refuses the new admin's deletions until the result is printed, so no move can end.

Right: `recover` prints its result once the files are there, and then carries the revocation on. CONTROL=1 refuses nothing.
"""

import threading

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        store, laptop = world.stores[0], found(world, "laptop", world.stores)
        phone = join(world, laptop, "phone", ["--mine", "--read-only"])
        put(laptop, "story.txt", b"the story")
        settle(laptop, phone)
        phone.do("revoke", "laptop", "--last-admin", "--since", "now", "--until", "cut-off")
        spare, old, printed = world.device("spare"), set(store.disk()), threading.Event()
        (spare.root / "kit").write_text(world.kit)
        store.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in old and not (CONTROL or printed.is_set()))
        status, _, text = spare.attempt("recover", "--kit-file", spare.root / "kit", spare.folder, on_line=lambda _: printed.set())
        expect(status == 0 and tree(spare) == tree(laptop), f"recover exits {status}: {text[-200:]!r}")
        states = [line["state"] for line in spare.do("devices") if line["device"] == "laptop"]
        expect(states == ["revoked"], f"the laptop is {states}")
        return "the result comes first, and the revocation is done"
