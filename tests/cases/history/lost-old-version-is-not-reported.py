"""Every store loses the content of a version that is past the history period. `check` unlists it, and names no loss.

Right: `check` says that it is gone. CONTROL=1 leaves the stores whole, and then nothing is to be reported.
"""

import time

from copies import blobs, save_photos
from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores, "--history", "1s"), world.stores[0]
        save_photos(ana, 1)
        old = blobs(store)
        put(ana, "photo-0.jpg", b"replaced")
        ana.do("sync")
        time.sleep(3)
        if not CONTROL:
            store.heal({name: state for name, state in store.disk().items() if name not in old})
        found_now, found_again = (ana.attempt("check", ana.folder)[1][0].get("lapsed", 0) for _ in range(2))
        figure = f"`check` reports {found_now} old versions gone, and then {found_again}"
        expect(found_now == found_again == (0 if CONTROL else 1), figure)
        return figure
