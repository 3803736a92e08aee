"""Ben's recorder has written 2 MB to a file that it keeps open in the mount. Another program fills the disk of his home, and he runs `lock`.

Right: a lock "keeps every write", or `lock` or `status` says that it could not. CONTROL=1 leaves the disk its room.
"""

import contextlib
import os

import rig
from disks import run, unmount
from mounts import error_of, is_mounted, mounted, need_fuse
from rig import CONTROL, expect, wait_until
from world import World

SOUND = os.urandom(2_000_000)


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world, contextlib.ExitStack() as stack:
        ana, disk = world.found("ana", 0), world.root / "ben"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=60M", "tmpfs", disk)
        stack.callback(unmount, disk)
        with mounted(world, ana) as (ben, place):
            file = os.open(place / "take.wav", os.O_WRONLY | os.O_CREAT)
            # A child that is started later would close its copy of this descriptor, and so flush it.
            locking = ben.spawn(["sh", "-c", 'sleep 2; exec "$@"', "sh", rig.program("cranny"), "--home", ben.home, "lock"])
            expect(os.write(file, SOUND) == len(SOUND), "setting up: a short write")
            if not CONTROL:
                error_of(lambda: (disk / "filler").write_bytes(bytes(70 << 20)))
            status, _, said = ben.finish(locking)
            (disk / "filler").unlink(missing_ok=True)
            error_of(lambda: os.close(file))
            ben.attempt("unlock")
            wait_until(lambda: is_mounted(place), 60, "the mount is not back")
            size, line = sum(it.stat().st_size for it in place.iterdir()), ben.do("status")[0]
            expect(
                size == len(SOUND) or "mount" in said or line["warnings"],
                f"`lock` exits {status}, {size} bytes are left, and `status` says {line['state']}",
            )
            return f"`lock` exits {status}, and {size} bytes are kept"
