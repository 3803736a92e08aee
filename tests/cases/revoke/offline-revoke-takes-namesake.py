"""A `revoke laptop` that is asked for offline also revokes a colleague's laptop in another space.

Ana's laptop is in `private`, and Ben's laptop is in `news`. Online, `revoke laptop` refuses the name as
ambiguous. Offline it is remembered as typed, and the next `sync` settles it in each space by itself, so
both are revoked, which cannot be undone. Exits 0 if at most one of the two is revoked.
CONTROL=1: the desk is online.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, states
from world import World


def check() -> str:
    with World(3) as world:
        desk = machine(world, "desk", "desk", "ana")
        anas, bens = machine(world, "anas", "laptop", "ana"), machine(world, "bens", "laptop", "ben")
        create(desk, "private")
        create(desk, "news")
        let_in(desk, anas, "private", "--mine")
        let_in(desk, bens, "news")
        desk.do("sync")

        if not CONTROL:
            desk.disconnect()
        status, lines, text = desk.attempt("revoke", "laptop", "--since", "1h", timeout=6)
        print("revoke exits", status, states(lines), text)
        desk.reconnect()
        desk.attempt("sync")
        out = [device.name for device in (anas, bens) if device.attempt("sync", timeout=15)[0] == 77]
        figure = f"one name, and these laptops are revoked: {out}"
        rig.expect(len(out) < 2, figure)
        return figure


rig.bar(check)
