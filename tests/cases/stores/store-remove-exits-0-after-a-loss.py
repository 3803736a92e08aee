"""The store that stays loses the photos once the other is emptied and the mover has let go of them, and `store remove` exits 0.

Right: it exits 1 and names them, but for the one that is in Ana's folder, which it puts back. CONTROL=1 loses nothing.
"""

from copies import LARGE, blobs, save_photos
from folders import found
from rig import CONTROL, bar, expect
from world import Store, World


def held(store: Store) -> set[str]:
    """`blobs`, from within a store's own thread."""
    return {name for name, states in store.states.items() if states[-1].value is not None and states[-1].size > LARGE}


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = found(world, "ana", world.stores), world.stores
        photos = save_photos(ana, 3)
        ana.do("evict", ana.folder)
        save_photos(ana, 1, "kept")
        lost: set[str] = set()

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if not (CONTROL or lost or held(leaves) or any(ana.home.glob("**/*.moving/*"))):
                lost.update(held(stays))
                stays.states = {name: states for name, states in stays.states.items() if name not in lost}
            return 0

        stays.retry_after = watch
        status, lines, _ = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=90)
        named = [path for line in lines for path in line.get("damaged", [])]
        figure = f"the store loses {len(lost)} photos, and `store remove` exits {status} and names {named}"
        expect((status, named, len(blobs(stays))) == ((0, [], 4) if CONTROL else (1, sorted(photos), 1)), figure)
        return figure
