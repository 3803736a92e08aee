"""`cranny run` is killed as a thread begins its first write to the local disk, its second, and so on, while a program saves through its mount.

Right: each `fsync` that returned survives, and is saved once. `strace` only delivers the kills.
"""

import contextlib
import itertools
import os
import random
import subprocess
import time
from pathlib import Path

import rig
from mounts import agree, mounted, need_fuse, restart
from rig import expect
from world import World

STEPS = [("pwrite64", count) for count in (1, 2, 3, 4, 5, 6, 8, 11, 15, 20)] + [("fsync,fdatasync", count) for count in (1, 2, 3, 4, 6, 9)]


def content(number: int) -> bytes:
    return b"%9d" % number + random.Random(number).randbytes(70_000)


def write(file: Path, data: bytes) -> None:
    with open(file, "wb", buffering=0) as out:
        out.write(data)
        os.fsync(out)


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    strace = rig.need("strace")
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            numbers, files, edition = itertools.count(1), list[int](), 0
            write(place / "report", content(edition))
            for calls, count in STEPS:
                daemon, deadline = rig.present(ben.daemon), time.monotonic() + 60
                killing = ["-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL:when={count}"]
                with subprocess.Popen([strace, "-f", "-qq", "-o", "/dev/null", *killing, "-p", str(daemon.pid)], stderr=subprocess.DEVNULL):
                    with contextlib.suppress(OSError):
                        while time.monotonic() < deadline:
                            write(place / f"file{(number := next(numbers))}", content(number))
                            files.append(number)
                            write(place / ".goutputstream-1", content(number))
                            (place / ".goutputstream-1").rename(place / "report")
                            edition = number
                            time.sleep(0.2)
                    restart(ben, place)
                expect(time.monotonic() < deadline, f"setting up: no kill came at {calls} {count}")
                report = (place / "report").read_bytes()
                expect(report in (content(edition), content(number)), f"a kill at {calls} {count} has damaged the report")
                edition = int(report[:9])
            (place / ".goutputstream-1").unlink(missing_ok=True)
            both = agree(ben, place, ana)
            expect(files and all(both.get(f"file{number}") == content(number) for number in files), "a synced file is lost")
            twice = [number for number in files if len(ana.do("history", ana.folder / f"file{number}")) != 1]
            expect(not twice and not any("conflict" in path for path in both), f"files {twice} were saved twice, among {list(both)}")
            return f"{len(files)} files survive {len(STEPS)} kills"
