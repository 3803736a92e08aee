"""While a recording is being written in the folder, `run` fills the stores, and then nobody can save.

Nothing is faulty. A 150 MB recording grows by 200 kB a second for 40 s. Each try uploads what it has read
under new names, finds that the file has changed, and leaves the upload in the stores. The next try
begins at once. A store with room for six such files is full long before the recording ends, and then
takes neither the recording nor a colleague's photo, until someone thinks of `compact` on an admin's device.

An attempt at a file that changes is dropped, and the file is saved once it holds still. Exits 0 if the
recording and the photo are saved afterwards. With CONTROL=1 it is recorded elsewhere and then moved in.
"""

import os
import time

import rig
from disks import machine
from rig import CONTROL, present
from world import World

SIZE, ROOM = 150_000_000, 1_000_000_000


def check() -> str:
    with World(0) as world:
        host, ana, ben = (machine(world, name) for name in ("host", "ana", "ben"))
        store = world.root / "store"
        server = host.spawn(
            [rig.program("cranny-lab"), "store", "--listen", "127.0.0.1:0", "--dir", store, "--capacity", ROOM, "--latency", "200ms"]
        )
        url = present(server.stdout).readline().decode().strip()
        ana.do("init", "ana")
        ben.do("init", "ben")
        ben.do("create", ben.folder, "--store", f"{url}/space", "--staleness", "0s")
        ben.start()
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        ana.start()

        recording = (ana.root if CONTROL else ana.folder) / "hearing.mp4"
        with open(recording, "wb", buffering=0) as file:
            file.write(os.urandom(SIZE))
            for _ in range(160):
                file.write(os.urandom(50_000))
                time.sleep(0.25)
        os.rename(recording, ana.folder / "hearing.mp4")
        (ben.folder / "photo.jpg").write_bytes(os.urandom(6_000_000))
        (own, _, _), (other, _, text) = ana.attempt("sync", timeout=45), ben.attempt("sync", timeout=20)
        used = sum(file.stat().st_size for file in store.rglob("*") if file.is_file()) // 10**6
        figure = f"the store holds {used} MB for a 158 MB recording; its author's `sync` exits {own}, and the colleague's {other} {text[-160:]!r}"
        rig.expect(own == other == 0, figure)
        return figure


rig.bar(check)
