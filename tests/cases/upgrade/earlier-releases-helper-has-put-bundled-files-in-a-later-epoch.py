"""On release 0.3.0, a helper sleeps through its move, a bundling and another move. It wakes, and puts bundled files under the newest
keys. Everyone then updates. A member's names end at its bundling only from format 5 on.

Right: after the next `done`, the revoked device's live keys gain nothing. CONTROL=1 restarts the helper instead of waking it.
"""

import os
import time

import rig
from bundles import FILES, sleep_in_the_move, small_blobs
from folders import found, join, put, stop
from releases import FORMAT, everyone_on, format_on
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        with everyone_on(rig.need("cranny-0.3.0")):
            ana = found(world, "ana", world.stores)
            ana.start()
            laptop, _, _, stolen = (join(world, ana, name, [], ["--names-only"]) for name in ("laptop", "first", "second", "stolen"))
            for number in range(FILES):
                put(ana, f"note{number}", os.urandom(600))
                ana.do("sync")
            laptop.start()
            put(laptop, "draft", b"so that it is heard, and asked to help")
            laptop.do("sync")
            slept = sleep_in_the_move(world, "laptop")
            ana.do("revoke", "first", "--since", "now", timeout=120)
            rig.expect(slept, "setting up: the laptop has not helped")
            ana.do("role", ana.folder, "second", "read-only")  # any change of keys, after which the admin bundles
            rig.wait_until(lambda: rig.after(1) and small_blobs(world) < 20, 90, "setting up: nothing is bundled")
            ana.do("revoke", "second", "--since", "now", timeout=120)
            before = small_blobs(world)
            if rig.CONTROL:
                laptop.kill()
                laptop.start()
            laptop.thaw()
            time.sleep(10)
            strays = small_blobs(world) - before
            rig.expect(rig.CONTROL or strays > 0, "setting up: the helper has put nothing")
            stop(laptop)
            stop(ana)

        ana.do("sync", timeout=120)
        stolen.do("sync")
        rig.expect(format_on(ana) == FORMAT, "setting up: the format is not raised")
        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(stolen.home, "--keys-only", "--save-keys", keys)
        ana.do("revoke", "stolen", "--since", "now", timeout=120)
        gains = thief.crack(stolen.home, "--keys", keys)["gains"]
        figure = f"the helper puts {strays} blobs, and after `done` the live keys gain {gains}"
        rig.expect(not gains, figure)
    return figure
