"""`check` on an admin's computer that went back to a backup says that records are lost, though the stores have them all.

After the backup a store gets a new disk, and the refill puts the admin's grants anew. The restored home knows only the old ones.

Right: `check` reports what is missing or corrupt (docs/reference/commands.md). CONTROL=1 does not restore the computer.
"""

from copies import save_photos, try_kit
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        files = save_photos(ana, 1)
        computer = ana.backup("night")
        world.stores[0].heal({})
        ana.do("sync")
        files |= save_photos(ana, 1, "later")
        if not CONTROL:
            ana.restore(computer)
            ana.do("attach", ana.folder)
        ana.do("sync")
        expect(try_kit(world, "spare")[1] == files, "set-up: the kit does not find the files")
        status, lines, text = ana.attempt("check", ana.folder)
        figure = f"`check` exits {status} with {lines[:1]}: {text[:100]}"
        expect(status == 0, figure)
        return figure
