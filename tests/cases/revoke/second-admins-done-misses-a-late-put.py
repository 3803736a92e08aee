"""Cai saves a file, the network holds up its third copy, and she goes off. Ana revokes a phone, and the copy lands after that `done`.

Ben, an admin with no `run`, then revokes a laptop. His `done` comes after the put has landed, and never asks for that name.

Right: if Ben's `revoke` says `done`, the laptop's live keys open no document. With CONTROL=1 Ben has synced since the first `done`.
"""

from folders import found, join, settle
from late_puts import hold_last_copy
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(3) as world:
        ana, thief, keys = found(world, "ana", world.stores), Device(world, "thief"), world.root / "keys"
        ben, cai = join(world, ana, "ben", ["--admin"]), join(world, ana, "cai")
        phone, laptop = (join(world, ana, name, [], ["--names-only"]) for name in ("phone", "laptop"))
        settle(ana, ben, cai)
        land = hold_last_copy(cai, world.stores[2])
        laptop.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        ana.do("revoke", phone.name, "--since", "now", timeout=90)
        if CONTROL:
            ben.do("sync")
        land()
        status = ben.revoke(laptop, timeout=60)[0]
        haul = thief.crack(laptop.home, "--keys", keys)
        figure = f"Ben's `revoke` exits {status}, and the laptop's live keys then open {haul['documents']} documents"
        expect(status or not haul["documents"], figure)
        return figure
