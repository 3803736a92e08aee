"""The store has lost a version that is past the history period, and `check --repair` exits 75 each time.

Right: that is no damage, so `check` warns of it and exits 0. A lost file that is in use still fails it. CONTROL=1 loses no old version.
"""

import time

from copies import blobs, save_photos
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores, "--history", "1s"), world.stores[0]

        def lose(names: set[str]) -> None:
            store.heal({name: state for name, state in store.disk().items() if name not in names})

        save_photos(ana, 1)
        old = blobs(store)
        save_photos(ana, 1)
        time.sleep(3)
        lose(set() if CONTROL else old)
        statuses = [ana.attempt("check", *option, ana.folder)[0] for option in (["--repair"], ["--repair"], [])]
        ana.do("evict", ana.folder)
        lose(blobs(store))
        statuses.append(ana.attempt("check", "--repair", ana.folder)[0])
        figure = f"two repairs, a check, and a repair over a lost file exit {statuses}"
        expect(statuses == [0, 0, 0, 1], figure)
        return figure
