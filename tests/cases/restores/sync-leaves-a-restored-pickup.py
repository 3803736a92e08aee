"""The only store goes back to a backup after `done`, and the admin's `sync` exits 0 with the lost device's pickup back in place.

That `sync` notices the restore and withdraws the cut-off, but only after it has done its duties.

Right: once the admin's `sync` has ended, the lost device no longer opens. CONTROL=1 leaves the store its disk.
"""

from copies import save_photos
from folders import found, join
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        dee = join(world, ana, "dee")
        save_photos(ana, 1)
        backup = store.disk()
        assert ana.revoke(dee, timeout=120)[0] == 0
        if not CONTROL:
            store.heal(backup)
        ana.do("sync", timeout=120)
        expect(dee.attempt("sync", timeout=20)[0] != 0, "the lost device opens its space after the admin's `sync`")
        return "the lost device is cut off again"
