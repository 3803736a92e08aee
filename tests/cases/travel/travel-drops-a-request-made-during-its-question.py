"""While `travel --offline` waits for its answer, a revocation is asked for in another terminal. It is dropped with the space, in silence.

Right: `travel` refuses, as it does if that came first (CONTROL=1).
"""

from rig import CONTROL, Rig, bar, converse, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk = rig.found("desk")
        laptop, phone = rig.device("laptop"), rig.join(desk, "phone")
        desk.start()
        laptop.do("join", desk.field("invite", "invite", desk.folder, "--admin"), laptop.folder)
        rig.settle(desk, phone, laptop)
        rig.store.down = True
        asked: list[int] = []

        def answer(_: str) -> str:
            if not asked:
                asked.append(laptop.attempt("revoke", "phone", "--yes", "--timeout", "3s")[0])
            return "y"

        if CONTROL:
            answer("")
        status, _, said = converse([word for word in laptop.argv("travel", "--offline") if word != "--json"], laptop.env, answer)
        figure = f"`revoke` exits {asked}, and `travel` {status}: {said[-200:]!r}"
        expect(asked and status != 0 and "revocation of phone" in said, figure)
        return figure
