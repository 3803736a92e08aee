"""`limit --up` and `--down` bound what crosses the line, and a note still passes. `pause` stops it all until `resume`, and loses nothing."""

import os
import time

import rig
from folders import join, put, stop, tree
from lines import Link
from rig import wait_until
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben")
        line = Link(world, ben)
        ben.do("limit", ben.folder, "--up", "500kB")
        (limits,) = ben.do("limit", ben.folder, "--down", "1MB")
        rig.expect(limits == {"bytes_per_second": None, "up": 500_000, "down": 1_000_000}, f"the limits are {limits}")
        for device in ana, ben:
            put(device, f"{device.name}.mov", os.urandom(60_000_000))
        ana.do("sync")
        ben.start()
        began = time.monotonic()
        line.down.wait_for(18_000_000)
        put(ben, "note.txt", b"Call me.\n")
        wait_until((ana.folder / "note.txt").exists, 30, "the note")
        took = time.monotonic() - began
        figure = f"in {took:.0f} s ben sent {line.up.bytes // 10**6} MB and fetched {line.down.bytes // 10**6} MB"
        # A blob of 4 MiB is paid for after it has set out.
        rig.expect(line.up.bytes < 5e5 * took + 5e6 and line.down.bytes < 1e6 * took + 5e6, figure)

        ben.do("pause")
        rig.after(2)
        before = line.up.bytes + line.down.bytes
        ben.do("limit", ben.folder, "--up", "off", "--down", "off")
        put(ben, "later.txt", b"Written in the pause.\n")
        rig.after(4)
        stop(ben)
        status, said = ben.attempt("sync")[:2]
        moved = line.up.bytes + line.down.bytes - before
        rig.expect(status == 75 and moved < 1e6, f"in the pause {moved} bytes moved, and `sync` exits {status}: {said}")
        rig.expect("later.txt" not in ana.names() and "ana.mov" not in ben.names(), "files synced in the pause")

        ben.do("resume", ben.folder)
        ben.do("sync")
        ana.do("sync")
        rig.expect(tree(ana) == tree(ben) and len(tree(ana)) == 4, f"ana has {ana.names()} and ben {ben.names()}")
        # A film has 15 blobs. One may have been on its way at the pause, and the last to arrive holds part of the next chunk.
        for method in "PUT", "GET":
            blobs = [it.name for it in world.requests if (it.who, it.method) == ("ben", method) and it.size > 10**6]
            rig.expect(len(set(blobs[:17])) >= 15, f"the {method}s began anew: {[name[-4:] for name in blobs]}")
        return figure
