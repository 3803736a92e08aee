"""A laptop is suspended while it helps with a move, which the admin finishes. The small files are then bundled, and another
device is revoked. The laptop wakes, and puts the blobs that it was moving under the newest keys, where no move looks for them.

Right: after a later `done`, that device's live keys open no document. CONTROL=1 restarts the laptop instead of waking it.
"""

import os
import time

import rig
from bundles import FILES, sleep_in_the_move, small_blobs
from folders import found, join, put
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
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

        if rig.CONTROL:
            laptop.kill()
            laptop.start()
        laptop.thaw()
        time.sleep(10)
        laptop.do("sync")
        stolen.do("sync")

        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(stolen.home, "--keys-only", "--save-keys", keys)
        status, _, _ = ana.attempt("revoke", "stolen", "--since", "now", timeout=120)
        haul = thief.crack(stolen.home, "--keys", keys)
        rig.expect("gains" in haul, f"setting up: `crack` fails: {haul}")
        rig.expect(
            status != 0 or not haul["gains"], f"after `done` the live keys open {haul['documents']} documents: {haul['gains_by_kind']}"
        )
    return f"`revoke` exits {status}, and the live keys gain {haul['gains']}"
