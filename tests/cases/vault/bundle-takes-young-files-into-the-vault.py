"""One small file is older than the lender's `--after`, and hundreds are far younger. An admin has laid them all in one bundle.
The lender vaults the whole bundle, and then goes off.

Right: a file that is younger than `--after` needs no lender. CONTROL=1 saves too few files for a bundle.
"""

import os
import subprocess
import time

import rig
from bundles import small_blobs
from folders import found, join, put, stop
from vaults import lend
from world import Device, World

FILES = 60 if rig.CONTROL else 520  # an admin bundles from 500 on
LARGE = 200_000


@rig.bar
def check() -> str:
    library = subprocess.check_output([rig.need("faketime"), "-m", "-f", "+0d", "printenv", "LD_PRELOAD"], text=True).strip()
    clock = ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "FAKETIME=-2h"]
    Device.command = lambda self, *args: self.spawn([*clock, rig.program("cranny"), "--home", self.home, "--json", *args])
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben, reader = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "reader"))
        for name, size in (("old", 600), ("too large for a bundle", LARGE)):  # the second shows when the lender has made its pass
            put(ben, name, os.urandom(size))
            ben.do("sync")
        ana.do("sync")
        stop(ana)

        clock.clear()  # two hours pass
        ana.start()
        ben.start()
        for number in range(FILES):
            name, data = f"note{number}", os.urandom(600)
            put(ben, name, data)
            ben.do("sync")
        ben.kill()
        ana.do("role", ana.folder, "reader", "read-only")  # any change of keys, after which it bundles
        rig.wait_until(lambda: rig.after(1) and small_blobs(world) < 100, 240, "setting up: nothing is bundled")

        def large_blobs() -> set[str]:
            return {name for store in world.stores for name, state in store.disk().items() if state.size > LARGE}

        common = large_blobs()
        lend(world, ana, "1h")
        rig.wait_until(lambda: rig.after(1) and ana.do("status")[0]["vaulted_bytes"], 120, "setting up: nothing is vaulted")
        rig.wait_until(lambda: rig.after(1) and not common & large_blobs(), 120, "setting up: the common copies stay")
        time.sleep(12)  # for any further pass
        vaulted = ana.do("status")[0]["vaulted_bytes"]
        ana.kill()

        reader.do("sync")
        status, _, text = reader.attempt("get", reader.folder / name, timeout=30)
        rig.expect(status == 0, f"a new file needs a lender with --after 1h ({vaulted} bytes vaulted): {status}: {text[-200:]}")
        rig.expect((reader.folder / name).read_bytes() == data, "the file has other bytes")
    return f"a new file needs no lender ({vaulted} bytes vaulted)"
