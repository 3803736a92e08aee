"""A laptop leaves with `travel --offline`, so its keys stay in the stores. Its owner gives it a harmless name with `init`, and later
joins again. Nobody revokes the old entry. At the next border `travel` exits 0 with no warning, and a backup still opens the space.

Right: it exits 1 until that entry is revoked. CONTROL=1 keeps the name.
"""

import shutil

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        thief = Device(world, "thief")
        shutil.copytree(laptop.home, thief.home, ignore=shutil.ignore_patterns("socket"))
        laptop.do("travel", "--offline", "--force", "--delete-unsynced")
        if not CONTROL:
            laptop.do("init", "holiday", "--member", "owner-of-laptop")
        put(ana, "sources.txt", b"who told us")
        ana.start()
        laptop.do("join", ana.do("invite", ana.folder, "--member", "owner-of-laptop")[0]["invite"], laptop.folder)
        settle(ana, laptop)
        status, _, text = laptop.attempt("travel")
        titles = thief.crack(thief.home)["titles"]
        rig.expect(status or not titles, f"`travel` exits 0 and says {text!r}, and an older backup shows {titles} title")
        return f"`travel` exits {status}"
