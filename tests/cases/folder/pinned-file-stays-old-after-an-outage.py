"""After one read has failed in an outage, a pinned file shows its earlier version for as long as nothing else is fetched, though the stores are back.

Ben has pinned `trip`, which has outgrown his cache. He opens another file in a brief outage, and gets an I/O error. Back online,
Ana changes `trip/tickets.pdf`, and he syncs.

Right: the earlier version stands in only "offline". He reads the new one within 30 s.
CONTROL=1 leaves the outage out.
"""

import os
import time

import rig
from folders import put
from mounts import error_of, mounted, need_fuse
from rig import CONTROL, after, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana, "--cache", "50MB") as (ben, place):

            def save(path: str, size: int) -> bytes:
                put(ana, path, data := b"%PDF" + os.urandom(size))
                ana.do("sync")
                ben.do("sync")
                return data

            save("other.pdf", 3_000_000)
            save("trip/tickets.pdf", 100_000)
            ben.do("pin", place / "trip")
            save("trip/atlas.pdf", 70_000_000)
            time.sleep(10)
            (file := place / "trip/tickets.pdf").read_bytes()
            if not CONTROL:
                ben.disconnect()
                error_of((place / "other.pdf").read_bytes)
                ben.reconnect()
            new = save("trip/tickets.pdf", 110_000)
            took = wait_until(lambda: after(1) and file.read_bytes() == new, 45, "online and after `sync`, Ben reads the old tickets")
            return f"he reads the new ones after {took:.0f} s"
