"""After numbered folders are rotated, no `sync` can ever save the change, nor the new work in it.

The user shifts `day9` to `day10`, `day8` to `day9` and so on, and puts new files in a new `day0`. Moves
into one another's places all go in one manifest, however many they are, and the engine refuses a
manifest over 32 MiB or 262,144 facts. Every later pass builds the same manifest, and ends with "Too
many changes for one save; save fewer at a time", which the user has no way to do.

To be quick, this has 10,000 files with long paths. With short paths, 300,000 files do the same.
Exits 0 if three passes bring the colleague's folder in step. With CONTROL=1 only two folders shift.
"""

import os
from pathlib import Path

import rig
from rig import CONTROL
from world import Device, World

DAYS, FILES, DEEP = 10, 1000, "/".join(["a long title " * 19] * 14)


def fill(folder: Path, day: int, label: str) -> None:
    (folder / f"day{day}" / DEEP).mkdir(parents=True)
    for number in range(FILES):
        (folder / f"day{day}" / DEEP / f"{number}.txt").write_text(f"{label} {number}")


def firsts(device: Device) -> dict[str, str]:
    return {day: (device.folder / day / DEEP / "0.txt").read_text() for day in device.names()}


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        for day in range(DAYS):
            fill(ana.folder, day, f"day {day}")
        ana.do("sync", timeout=300)

        for day in reversed(range(DAYS)[-2:] if CONTROL else range(DAYS)):
            os.rename(ana.folder / f"day{day}", ana.folder / f"day{day + 1}")
        fill(ana.folder, day, "today's work")
        for _ in range(3):
            status, lines, text = ana.attempt("sync", timeout=300)
            if status == 0:
                break
        rig.expect(status == 0, f"the third `sync` exits {status} with {lines[0]['queued']} changes queued: {text[-70:]!r}")
        ben.do("sync", timeout=300)
        rig.expect(firsts(ben) == firsts(ana), "the colleague's folder differs")
        return "the rotation was saved"


rig.bar(check)
