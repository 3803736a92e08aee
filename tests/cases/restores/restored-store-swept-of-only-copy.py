"""After the space's store is restored from a backup, the lender deletes the only copy of files that the backup held.

A file is saved, and the store is backed up. A lender then vaults the file. The store is restored from that
backup, so it has the file's common copy again and no vaulted one. The running admin takes the common copy for
something that should be gone, and deletes it without looking for the vaulted one. The file is lost.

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
        time.sleep(2)
        backups = [store.disk() for store in world.stores]
        if CONTROL:
            join(world, ana, "lost", "--names-only").kill()
            ana.do("revoke", "lost", "--since", "now", timeout=120)
        else:
            lend(world, ana)
            await_vaulted(world, ana, 2_000_000)
        time.sleep(5)
        for store in world.stores:
            store.fail("reset")
        time.sleep(2)
        for store, backup in zip(world.stores, backups):
            store.heal(backup)
        restored = stored(world)
        rig.expect(restored > 2_000_000, "setting up: the backup lacks the file")
        time.sleep(30)
        left = stored(world)
        ana.attempt("check", ana.folder, "--repair")
        for device in (ana, ben):
            _, _, text = device.attempt("get", device.folder / "archive", timeout=30)
            if (device.folder / "archive").exists() and (device.folder / "archive").read_bytes() == data:
                return "the file in the backup can be fetched"
        raise rig.Short(f"the restored store held {restored} bytes, and {left} after 30 s of `cranny run`; `get` says: {text[:90]}")
