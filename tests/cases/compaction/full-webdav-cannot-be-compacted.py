"""`compact` frees nothing on a WebDAV store whose disk is full, so the space can save nothing more.

The space is on nginx, and holds a deleted file of 3 MB that is past the history period. Other data then fills the disk.
nginx answers puts with 500, as rclone does for a full remote, and goes on serving gets and deletes. `compact` makes
room only on a store that says 507, so it waits to publish first, and tells its user to check the connection.

Right: "`compact` works on a full store". It frees the 3 MB, and a queued file is saved.
CONTROL=1 has `cranny serve` on the same full disk, which says 507.
"""

import contextlib
import os
import time

import rig
from disks import machine, run, unmount
from folders import put
from hosted import nginx, serve
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    rig.need_root()
    with World(0) as world, contextlib.ExitStack() as stack:
        disk = world.root / "disk"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk)
        stack.callback(unmount, disk)
        (disk / "data").mkdir()
        if CONTROL:
            url = stack.enter_context(serve(disk / "data"))
        else:
            url = "webdav+" + stack.enter_context(nginx(world.root / "nginx", f"root {disk}/data; dav_methods PUT DELETE MKCOL;"))
        ana = machine(world, "ana")
        ana.do("init", "ana")
        ana.do("create", ana.folder, "--store", f"{url}/space", "--staleness", "0s", "--history", "1s")
        put(ana, "recording", os.urandom(3_000_000))
        ana.do("sync")
        (ana.folder / "recording").unlink()
        ana.do("sync")
        time.sleep(3)
        with contextlib.suppress(OSError), open(disk / "other-data", "wb", buffering=0) as other:
            while True:
                other.write(bytes(4096))
        put(ana, "new", os.urandom(50_000))
        rig.expect(ana.attempt("sync", timeout=5)[0] == rig.NOT_FINISHED, "setting up: the store is not full")
        compacted, _, text = ana.attempt("compact", ana.folder, timeout=30)
        saved = ana.attempt("sync", timeout=20)[0]
        figure = f"`compact` exits {compacted}, and `sync` then {saved}: {' '.join(text.split())[-160:]}"
        rig.expect(compacted == saved == 0, figure)
        return figure
