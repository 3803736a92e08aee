"""A store that is restored from before a revocation leaves the space dead, and the advised repair destroys what was left.

The space's only store goes back to a backup from before a revocation. Every device is well and holds every file.
`sync` says to run `check --repair`. That deletes the old epoch again, commit included, and cannot put the newest
commit back, although the admin has it. Now every device, the admin too, finds its epoch empty and saves nothing, and
the kit finds no trace of the space. `cranny run` does the same by itself. Exits 0 if a new file reaches the colleague
afterwards. CONTROL=1 takes the backup after the revocation. STORES=3 restores three stores together.
"""

import os
import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(int(os.environ.get("STORES", 1))) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "old.txt", b"old")
        ben = join(world, ana, "ben")
        join(world, ana, "cy")
        ben.do("sync")
        backups = [store.disk() for store in world.stores]
        ana.do("revoke", "cy", "--since", "now")
        if CONTROL:
            backups = [store.disk() for store in world.stores]
        put(ana, "newer.txt", b"newer")
        ana.do("sync")
        ben.do("sync")
        for store, backup in zip(world.stores, backups):
            store.heal(backup)
        for device in (ana, ben, ana):
            device.attempt("sync", timeout=20)
            repaired = device.attempt("check", "--repair", device.folder, timeout=30)[0]
        put(ana, "latest.txt", b"latest")
        ana.start()
        ben.start()
        deadline = time.monotonic() + 75
        while time.monotonic() < deadline and "latest.txt" not in tree(ben):
            time.sleep(1)
        status = ana.attempt("status")[1][0]
        new = world.device("new")
        (new.root / "kit").write_text(world.kit)
        kit = new.attempt("recover", "--check", "--kit-file", new.root / "kit")[0]
        figure = (
            f"check --repair exits {repaired}; recover --check exits {kit}; ben has {sorted(tree(ben))}; "
            f"the admin is {status['state']}: {status['warnings']}"
        )
        rig.expect("latest.txt" in tree(ben), figure)
        return figure


rig.bar(check)
