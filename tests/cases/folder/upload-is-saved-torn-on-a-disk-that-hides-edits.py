"""Ben's folder is on an exFAT drive, and his recording of 200 MB is on its way up. His tag editor rewrites the tags at its start and its
end in place, and keeps its time. Nothing is renamed.

Right: every version is the file from before the edit, or from after it. CONTROL=1 gives the edit a new time. It needs root and FUSE.
"""

import os
import time
import zlib

import rig
from drives import join_on, mounted
from rig import CONTROL, expect, wait_until

SIZE = 200_000_000


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive", "300M") as drive:
        ana = world.found("ana")
        ben, body = join_on(drive, ana, "ben"), os.urandom(SIZE - 256)
        ben.write("take.mp3", b"old " * 32 + body + b"old " * 32)
        file, written = ben.folder / "take.mp3", {zlib.crc32(tag * 32 + body + tag * 32) for tag in (b"old ", b"new ")}
        time.sleep(3)  # A stamp as young as the drive's tick is not trusted anyway.
        ben.do("limit", ben.folder, "--up", "1MB")
        ben.start()
        wait_until(lambda: sum(it.size for it in world.store.log if it.who == "ben") > 8_000_000, 60, "setting up: the upload")
        time.sleep(2)

        was = file.stat()
        with open(file, "r+b", buffering=0) as opened:
            for offset in 0, SIZE - 128:
                os.pwrite(opened.fileno(), b"new " * 32, offset)
        if not CONTROL:
            os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))
        time.sleep(2)
        ben.do("limit", ben.folder, "--up", "off")
        wait_until(lambda: ben.attempt("sync")[0] == 0, 90, "Ben's save")
        ben.stop()

        ana.do("sync")
        is_current = (ana.folder / "take.mp3").read_bytes() == file.read_bytes()
        versions = ana.do("history", ana.folder / "take.mp3")
        for version in versions:
            ana.do("restore", ana.folder / "take.mp3", "--version", version["version"])
            data = (ana.folder / "take.mp3").read_bytes()
            figure = (
                f"one of {len(versions)} versions begins with {data[:4]!r} and ends with {data[-4:]!r}; the newest is right: {is_current}"
            )
            expect(zlib.crc32(data) in written, figure)
        return f"{len(versions)} versions, each as it was written"
