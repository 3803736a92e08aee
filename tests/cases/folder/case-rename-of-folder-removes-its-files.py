"""On a disk that ignores case, a folder's files keep vanishing once a colleague changes the case of its name.

Ben's folder is on exFAT, and `Photos` holds an ignored `Thumbs.db`. Ana renames it to `photos`. Ben's
`run` takes the files out, cannot remove `Photos` or make `photos`, and puts them back. That wakes its watcher, so
it does the same again, without end. Programs find the files missing, and the rename never arrives.

Right: "the disk ignores case: renames arrive intact", and a removal comes no earlier than its arrival.
CONTROL=1 leaves out `Thumbs.db`.
"""

import time

import rig
from drives import join_on, mounted
from rig import CONTROL

NAMES = [f"{number}.jpg" for number in range(5)]


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        for name in NAMES:
            ana.write(f"Photos/{name}", name.encode())
        world.settle(ana, ben)
        if not CONTROL:
            ben.write("Photos/Thumbs.db", b"thumbnails")
        (ana.folder / "Photos").rename(ana.folder / "photos")
        ana.do("sync")
        ben.attempt("sync")
        ben.start()
        began, looks, misses = time.monotonic(), 0, 0
        while time.monotonic() - began < 20:
            looks += rig.after(0.005)
            misses += not all((ben.folder / "photos" / name).exists() for name in NAMES)
        ben.stop()
        figure = f"files were missing at {misses} of {looks} looks; ben has {sorted(ben.tree())}"
        rig.expect(not misses, figure)
        return figure
