"""`done` must not rest on deletions at an empty mount point, although that store was once full.

One of four stores is full when Ben becomes an admin and revokes a phone. It gets room, and takes new files. Then its disk is not mounted
while Ben revokes a laptop. With CONTROL=1 the store is never full.
"""

import os
import time

import rig
from folders import put
from world import ABSENT, Device, World


def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 0)
        world.join(ana, "phone").kill()
        laptop = world.join(ana, "laptop")
        laptop.kill()
        ana.kill()
        put(ana, "minutes", os.urandom(1000))
        ana.do("sync")
        ana.start()
        store = next(it for it in world.stores if it not in world.homes)
        apply, is_full = store.apply, not rig.CONTROL
        store.apply = lambda who, method, name, body: (507, ABSENT) if is_full and method == "PUT" else apply(who, method, name, body)  # type: ignore[method-assign]
        ben = world.join(ana, "ben", "--admin")
        ben.kill()
        ana.kill()
        ben.do("revoke", "phone", "--since", "now")
        is_full = False
        for number in range(8):
            put(ana, f"report{number}", os.urandom(100_000))
            ana.do("sync")
        laptop.do("evict", laptop.folder)
        laptop.do("sync")
        thief, keys, home = Device(world, "thief"), world.root / "keys", laptop.backup("stolen") / "home"
        thief.crack(home, "--keys-only", "--save-keys", keys)
        disk = store.disk()
        store.heal({})
        status, _, text = ben.attempt("revoke", "laptop", "--since", "now", timeout=40)
        store.heal(disk)
        time.sleep(1)
        got = thief.crack(home, "--keys", keys)
        left = sum(it.size > 90_000 for it in disk.values())
        rig.expect(
            status != 0, f"`done` is said with the disk away: it holds {left} blobs, and the thief opens {got['documents']} documents"
        )
        return f"`revoke` exits {status}: {text[-300:]}"


rig.bar(check)
