"""After the space's store is restored from a backup, a former lender deletes the only copy of files that were vaulted then.

A file is vaulted, and the store is backed up. `lender off` then empties the vault. The store is restored from
that backup, so it has the vaulted copy again and no common one. The device deletes the vaulted copy once more,
without looking for the common one, and the file is lost.

Right: a file that was saved before the backup can still be fetched, as it can in a space with no lender.
CONTROL=1: no lender. A revocation moves the file after the backup instead.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL
from vaults import await_vaulted, join, lend, stored
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only")
        data = os.urandom(2_000_000)
        put(ana, "archive", data)
        ana.do("sync")
        ana.do("evict", ana.folder)
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 2_000_000)
        time.sleep(10)
        store = world.stores[0]
        backup = store.disk()
        if CONTROL:
            join(world, ana, "lost", "--names-only").kill()
            ana.do("revoke", "lost", "--since", "now", timeout=120)
        else:
            ana.do("lender", "off", ana.folder, timeout=120)
        time.sleep(5)
        store.fail("reset")
        time.sleep(2)
        store.heal(backup)
        restored = stored(world)
        rig.expect(restored > 2_000_000, "setting up: the backup lacks the file")
        time.sleep(30)
        ana.attempt("check", ana.folder, "--repair")
        left = stored(world)
        for device in (ana, ben):
            _, _, text = device.attempt("get", device.folder / "archive", timeout=30)
            if (device.folder / "archive").exists() and (device.folder / "archive").read_bytes() == data:
                return "the file in the backup can be fetched"
        raise rig.Short(f"the restored store held {restored} bytes, and {left} after `cranny run` and a repair; `get` says: {text[:90]}")
