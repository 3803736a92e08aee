"""`cranny run` is killed again and again while programs write to its mount. Each `fsync` that returned survives, and is saved once."""

import contextlib
import itertools
import os
import random
import time
from pathlib import Path

import rig
from mounts import agree, mounted, need_fuse, restart
from rig import expect
from world import World, thread


def line(number: int) -> bytes:
    return random.Random(number).randbytes(3001)


def write(file: Path, data: bytes, at: int = 0) -> None:
    with open(os.open(file, os.O_CREAT | os.O_WRONLY, 0o644), "wb") as out:
        os.pwrite(out.fileno(), data, at)
        os.fsync(out)


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            world.median = 0.04
            numbers, files, lines, editions = itertools.count(), list[int](), [0], [0]
            write(place / "report", b"0")

            def work() -> None:
                with contextlib.suppress(OSError):
                    for number in numbers:
                        write(place / f"file{number}", line(number) * 30)
                        write(place / f"draft{number}", b"\0")
                        files.append(number)
                        write(place / "log", line(lines[0]), 3001 * lines[0])
                        lines[0] += 1
                        write(place / ".goutputstream-1", b"%d" % number)
                        (place / ".goutputstream-1").rename(place / "report")
                        editions[0] = number
                        time.sleep(0.1)

            def puts() -> int:
                return sum((it.who, it.method) == ("ben", "PUT") for it in world.requests)

            # The kill comes as the store takes the first put of a run, the second, and so on, before it has answered.
            for step in range(1, 13):
                writer, goal = thread(work), puts() + step
                for _ in range(30_000):
                    if puts() >= goal:
                        break
                    time.sleep(0.002)
                ben.kill()
                writer.join()
                restart(ben, place)
                expect(int((place / "report").read_bytes()) >= editions[0], f"the report went back at kill {step}")
                # Had a save that was under way been forgotten, this change would meet it as a conflict.
                for number in files[-20:]:
                    write(place / f"draft{number}", bytes([0, step]))
            (place / ".goutputstream-1").unlink(missing_ok=True)
            both = agree(ben, place, ana)
            expect(len(files) >= 12, f"only {len(files)} files were written")
            expect(all(both.get(f"file{number}") == line(number) * 30 for number in files), "a synced file is lost")
            expect((both["log"] or b"").startswith(b"".join(map(line, range(lines[0])))), "a synced line is lost")
            expect(not any("conflict" in path for path in both), f"a change was saved twice: {[it for it in both if 'conflict' in it]}")
            twice = [number for number in files if len(ana.do("history", ana.folder / f"file{number}")) != 1]
            expect(not twice, f"files {twice} were saved twice")
            return f"{len(files)} files and {lines[0]} lines survive 12 kills"
