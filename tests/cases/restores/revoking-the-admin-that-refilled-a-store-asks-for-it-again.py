"""A store is wiped, and Ben finds it empty. Ana runs `store restored`, which refills it. Later her laptop is lost, and Ben revokes it.

Right: `done` comes, since an admin has said that the store was wiped (SV9, docs/guide/stores.md). With CONTROL=1 Ben is the one who has said so.
"""

from copies import save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[2]
        ben = join(world, ana, "ben", ["--admin"])
        save_photos(ana, 1)
        settle(ana, ben)
        store.heal({})
        ben.attempt("sync")
        ben.attempt("check", ben.folder)
        speaker = ben if CONTROL else ana
        speaker.do("store", "restored", speaker.folder, store.url, timeout=120)
        settle(ana, ben)
        status, _, said = ben.attempt("revoke", "ana", "--since", "now", timeout=60)
        expect(not status, f"`revoke` exits {status}: {said[-420:]}")
        return "`done` comes"
