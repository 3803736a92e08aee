"""`revoke laptop --space news` also revokes the laptop from `legal`, at the next `sync`.

The desk runs no daemon. It pairs the laptop, which gets both spaces, and then takes it out of one with
`--space` ("Revoke in this space only"). The pairing's offers are still on record although the laptop took
them up long before, so the next `sync` revokes it from the other space too, unasked. Exits 0 if the laptop
stays in `legal`. CONTROL=1: the desk syncs once between `pair` and `revoke`.
"""

import rig
from rig import CONTROL
from spaces import create, machine, pair, roster
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        create(desk, "news")
        create(desk, "legal")
        pair(desk, laptop)
        laptop.do("sync")
        if CONTROL:
            desk.do("sync")

        lines = desk.do("revoke", "laptop", "--space", desk.root / "news", "--since", "now")
        print("revoke names", lines[-1]["devices"])
        desk.do("sync")
        desk.do("sync")
        status = laptop.attempt("sync", laptop.root / "legal", timeout=15)[0]
        figure = f"devices of legal: {roster(desk, 'legal')}; the laptop's sync of legal exits {status}"
        rig.expect(status == 0, figure)
        return figure


rig.bar(check)
