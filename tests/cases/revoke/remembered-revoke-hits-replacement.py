"""A revocation that was asked for offline later revokes the replacement laptop too.

Ana's phone has no connection when she runs `revoke laptop` on it. She revokes the laptop on her desk
instead, and pairs a new one under the same name. When the phone next syncs, it applies the remembered name
twice: before catching up it finds the lost laptop, and afterwards the new one, which it revokes unasked.
Exits 0 if the replacement stays in. CONTROL=1: the replacement has another name.
"""

import rig
from rig import CONTROL
from spaces import create, machine, pair, roster
from world import World


def check() -> str:
    with World(3) as world:
        desk, phone = machine(world, "desk", "desk", "ana"), machine(world, "phone", "phone", "ana")
        lost, new = machine(world, "lost", "laptop", "ana"), machine(world, "new", "notebook" if CONTROL else "laptop", "ana")
        create(desk, "news")
        pair(desk, phone)
        pair(desk, lost)
        phone.do("sync")

        phone.disconnect()
        status, lines, _ = phone.attempt("revoke", "laptop", "--since", "now", timeout=5)
        rig.expect(status == 75, f"the offline `revoke` exits {status}")
        desk.do("revoke", "laptop", "--since", "now")
        pair(desk, new)
        new.do("sync")

        phone.reconnect()
        phone.attempt("sync", timeout=15)
        status = new.attempt("sync", timeout=15)[0]
        figure = f"after the phone's sync, the replacement's `sync` exits {status}; devices: {roster(desk, 'news')}"
        rig.expect(status != 77, figure)
        return figure


rig.bar(check)
