"""One small file is older than the lender's `--after`, and hundreds are far younger. An admin has laid them all in one bundle.
The lender vaults the whole bundle, and then goes off.

Right: a file that is younger than `--after` needs no lender. CONTROL=1 saves too few files for a bundle.
"""

import os
import time

import rig
from folders import found, join, put
from vaults import lend
from world import World

FILES = 60 if rig.CONTROL else 520  # an admin bundles from 500 on
AFTER = 100


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben, reader = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "reader"))
        for name, size in (("old", 600), ("too large for a bundle", 200_000)):  # the second shows when the lender has made its pass
            put(ben, name, os.urandom(size))
            ben.do("sync")
        ana.do("sync")
        old_at = world.now()
        ben.start()
        time.sleep(AFTER - 25)
        for number in range(FILES):
            young_at, name, data = world.now(), f"note{number}", os.urandom(600)
            put(ben, name, data)
            ben.do("sync")
        ben.kill()
        ana.do("role", ana.folder, "reader", "read-only")  # any change of keys, after which it bundles
        time.sleep(max(12, old_at + AFTER + 2 - world.now()))

        lend(world, ana, f"{AFTER}s")
        rig.wait_until(lambda: rig.after(1) and ana.do("status")[0]["vaulted_bytes"], 40, "setting up: nothing is vaulted")
        time.sleep(12)  # until the common copies are deleted
        vaulted = ana.do("status")[0]["vaulted_bytes"]
        ana.kill()

        reader.do("sync")
        age = world.now() - young_at
        if age > AFTER - 5:
            rig.skip("this machine is too slow: the file is no longer young")
        status, _, text = reader.attempt("get", reader.folder / name, timeout=30)
        rig.expect(
            status == 0, f"a file of {age:.0f} s needs a lender with --after {AFTER}s ({vaulted} bytes vaulted): {status}: {text[-200:]}"
        )
        rig.expect((reader.folder / name).read_bytes() == data, "the file has other bytes")
    return f"a file of {age:.0f} s needs no lender ({vaulted} bytes vaulted)"
