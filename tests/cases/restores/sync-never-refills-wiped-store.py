"""An admin that only runs `sync` never refills a wiped store, nor says that it is empty, and a second one locks it out.

One store of three gets a new disk. Every `sync` says `SAFE` with no warning, and puts back neither the files nor the
device's own key share. When a second store gets a new disk, however much later, the device has lost its keys.

Right: a store whose marker is missing is refilled, and "an admin that is not running looks at the markers at each
`sync`" (docs/design/protocol.md, Repair), or `status` warns. CONTROL=1 runs `check --repair` too, which nothing asks for.
"""

import time

from copies import blobs, save_photos
from folders import found, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana, (first, second, _) = found(world, "ana", world.stores), world.stores
        files = save_photos(ana, 3)
        first.heal({})
        if CONTROL:
            ana.do("check", "--repair", ana.folder)
        for number in range(5):
            put(ana, f"{number}.txt", b"more work")
            ana.do("sync")
            time.sleep(3)
        warnings, held = ana.do("status")[0]["warnings"], len(blobs(first))
        second.heal({})
        status, _, text = ana.attempt("sync", timeout=20)
        figure = f"the store holds {held} of {len(files)} files, with warnings {warnings}; after the next, sync exits {status}: {text[:60]}"
        expect(warnings or held == len(files) and status == 0, figure)
        return figure
