"""A large file must not count as saved on a drive's empty mount point, although this admin once began to add that drive.

Ben's connection drops during `store add --content-only`, so Ana adds the drive. Later its disk is not mounted while Ben saves a film, and
evicts it. With CONTROL=1 Ben never types `store add`, and the film stays queued.
"""

import os

import rig
from folders import put
from world import World


def check() -> str:
    with World(2) as world:
        drive = world.stores.pop()
        ana = world.found("ana", 0)
        world.stores.append(drive)
        ben, home = world.join(ana, "ben", "--admin"), world.stores[0]
        ana.kill()
        ben.kill()

        def drop_line(who: str, method: str, *_: object) -> int:
            if (who, method) == ("ben", "PUT"):
                world.cut["ben"] = "reset"
            return 0

        options = (drive.url, "--content-only", "--staleness", "0s")
        if not rig.CONTROL:
            home.retry_after = drop_line
            ben.attempt("store", "add", ben.folder, *options, timeout=20)
            home.retry_after = lambda *_: 0
        ana.do("store", "add", ana.folder, *options)
        ana.do("sync")
        ben.reconnect()
        disk = drive.disk()
        drive.heal({})
        put(ben, "film", os.urandom(20_000_000))
        synced = ben.attempt("sync", timeout=20)[0]
        evicted = ben.attempt("evict", ben.folder, timeout=10)[0]
        drive.heal(disk)
        _, _, text = ben.attempt("follow", ben.folder, timeout=30)
        rig.expect("film" in ben.names(), f"`sync` exits {synced} and `evict` {evicted}, and the film is gone: {text[-200:]}")
        return f"`sync` exits {synced}, and the film is kept"


rig.bar(check)
