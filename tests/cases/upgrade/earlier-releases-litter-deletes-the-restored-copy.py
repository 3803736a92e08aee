"""Release 0.3.0 has rescued a photo that a move passed by, and has listed its old name for deletion. The writer then updates. The sole store
goes back to a backup from before the rescue, and carries out that deletion.

Right: the photo, which the backup has, can be fetched. CONTROL=1 restores nothing.
"""

import math

import rig
from copies import blobs, save_photos
from folders import tree
from releases import install, old_space
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        (ana, ben, _), [store] = old_space(world, rig.need("cranny-0.3.0"), "ana", "ben", "stolen"), world.stores
        before = set(store.disk())
        saved = save_photos(ben, 1)
        ben.do("evict", ben.folder)
        [old] = blobs(store)
        store.heal({name: state for name, state in store.disk().items() if name in before or name == old})
        ana.attempt("revoke", "stolen", "--since", "now", timeout=20)
        due = [store.disk()]
        rig.expect(blobs(store) == {old}, "setting up: the move has found the photo")

        store.retry_after = lambda who, method, name, body: (method, name) == ("DELETE", old)
        ben.start()
        rig.wait_until(lambda: any((it.method, it.name) == ("DELETE", old) for it in world.requests), 60, "setting up: nothing is rescued")
        ben.kill()

        def go_back(who: str, method: str, name: str, body: bytes) -> int:
            if due and (method, name) == ("DELETE", old):
                backup = {name: [state._replace(since=-math.inf)] for name, state in due.pop().items()}
                store.states = store.states if rig.CONTROL else backup
            return 0

        store.retry_after = go_back
        install(ana, ben)
        ben.start()
        rig.wait_until(lambda: not due and old not in blobs(store), 60, "setting up: the old name stays")
        for device in (ben, ana):
            device.attempt("sync", timeout=20)
        ana.attempt("store", "restored", ana.folder, store.url, timeout=20)
        ben.attempt("check", "--repair", ben.folder, timeout=20)
        status, _, text = ana.attempt("sync", timeout=20)
        figure = f"the store has {len(blobs(store))} copies of the photo, and the admin's `sync` exits {status}: {text[-200:]}"
        rig.expect(saved.items() <= tree(ana).items(), figure)
    return figure
