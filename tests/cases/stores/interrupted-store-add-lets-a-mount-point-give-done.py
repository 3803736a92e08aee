"""`done` must not rest on deletions at an empty mount point, although this admin once began to add that store.

Ben's connection drops during `store add`, so Ana adds the store, and saves files. Later its disk is not mounted while Ben revokes a laptop.
With CONTROL=1 Ben never types `store add`.
"""

import os

import rig
from folders import put
from world import Device, World


def check() -> str:
    with World(3) as world:
        new = world.stores.pop()
        ana = world.found("ana", 0)
        world.stores.append(new)
        ben, laptop = world.join(ana, "ben", "--admin"), world.join(ana, "laptop")
        for device in (ana, ben, laptop):
            device.kill()

        def drop_line(who: str, method: str, *_: object) -> int:
            if (who, method) == ("ben", "PUT"):
                world.cut["ben"] = "reset"
            return 0

        if not rig.CONTROL:
            for store in world.homes:
                store.retry_after = drop_line
            ben.attempt("store", "add", ben.folder, new.url, "--staleness", "0s", timeout=20)
            for store in world.homes:
                store.retry_after = lambda *_: 0
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ben.reconnect()
        for number in range(8):
            put(ana, f"report{number}", os.urandom(100_000))
            ana.do("sync")
        laptop.do("evict", laptop.folder)
        laptop.do("sync")
        thief, keys, home = Device(world, "thief"), world.root / "keys", laptop.backup("stolen") / "home"
        thief.crack(home, "--keys-only", "--save-keys", keys)
        disk = new.disk()
        new.heal({})
        status, _, text = ben.attempt("revoke", "laptop", "--since", "now", timeout=40)
        new.heal(disk)
        opened = thief.crack(home, "--keys", keys)["documents"]
        rig.expect(status != 0, f"`done` is said with the disk away, and the thief opens {opened} documents once it is back")
        return f"`revoke` exits {status}: {text[-300:]}"


rig.bar(check)
