"""A demoted admin's `revoke` locks another person's device out, and no admin ever takes it up.

The desk was made a writer since it last synced. Its user runs `revoke cara/laptop`. It is judged by the
role on the desk's disk, so it is not refused. It destroys the laptop's keys, says `cut off`, and then waits
"for an admin's device to change the keys". The admin is running, ignores the request, and shows the laptop
as active, so keys that a thief took open all later work. Exits 0 if the revocation is either refused with the
laptop left alone, or finished. CONTROL=1: the desk syncs once before `revoke`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        office, desk = machine(world, "office", "office", "ben"), machine(world, "desk", "desk", "ana")
        laptop = machine(world, "laptop", "laptop", "cara")
        create(office, "news")
        office.start()
        let_in(office, desk, "news", "--admin")
        let_in(office, laptop, "news")
        desk.do("sync")
        office.do("role", office.root / "news", "ana/desk", "writer")
        if CONTROL:
            desk.do("sync")

        status, lines, text = desk.attempt("revoke", "cara/laptop", "--since", "now", timeout=45)
        print("revoke exits", status, states(lines), text)
        print("the desk's status:", desk.do("status")[0]["revocations"])
        print("the running admin's devices:", roster(office, "news"))
        synced = laptop.attempt("sync", timeout=15)[0]
        figure = f"after 45 s with an admin running, revoke exits {status}; the laptop's sync exits {synced}"
        rig.expect(status == 0 or status == 1 and synced == 0, figure)
        return figure


rig.bar(check)
