"""Every home loses the kit's grant, and `check --repair` makes it anew. The admin's computer then goes back to the night before.

Right: `check` finds nothing amiss, since the stores have everything. CONTROL=1 does not restore the computer.
"""

from copies import read_by_kit, save_photos
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        save_photos(ana, 1)
        ana.do("sync")
        computer, grant = ana.backup("night"), read_by_kit(world, "spare")[0]
        for store in world.stores:
            store.heal({name: state for name, state in store.disk().items() if name != grant})
        ana.attempt("check", "--repair", ana.folder)
        expect(grant in world.stores[0].disk(), "setting up: the grant is not made anew")
        if not CONTROL:
            ana.restore(computer)
            ana.do("attach", ana.folder)
        ana.do("sync")
        status, lines, text = ana.attempt("check", ana.folder)
        figure = f"`check` exits {status} with {lines[:1]}: {text[:100]}"
        expect(status == 0, figure)
        return figure
