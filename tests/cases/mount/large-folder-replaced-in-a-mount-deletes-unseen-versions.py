"""Ben replaces a folder of 150 files in his mount, with a save and a restart between the steps. He has seen none of Ana's latest versions.

He has read an earlier version of a third of them. Of another third Ana has since replaced the very document, and the rest are new.
Right: each of her versions is kept once. CONTROL=1 reads them first, and then none is.
"""

import shutil

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart, shown
from rig import CONTROL, expect, wait_until
from world import World

NAMES = [f"site/page-{number}" for number in range(150)]


def replace(way: str) -> None:
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            ana.do("pause")
            for name in NAMES[:100]:
                put(ana, name, b"\0first " + name.encode())
            ana.do("resume")
            agree(ben, place, ana)
            for name in NAMES[50:100]:
                put(ana, f"{name}-next", b"\0hers " + name.encode())
            ana.do("sync")
            ana.do("pause")
            for name in NAMES[50:100]:
                (ana.folder / f"{name}-next").rename(ana.folder / name)
            for name in NAMES[:50] + NAMES[100:]:
                put(ana, name, b"\0hers " + name.encode())
            ana.do("resume")
            for device in ana, ben:
                device.do("sync")
            for name in NAMES:
                wait_until(
                    lambda: (place / name).exists() and (place / name).stat().st_size == 6 + len(name), 60, "setting up: her versions"
                )  # noqa: B023
            if CONTROL:
                shown(place)

            def save() -> None:
                if ben.attempt("sync")[0] == rig.NOT_FINISHED:
                    ben.do("deletions", place, "--confirm")
                restart(ben, place)

            if way == "moved":
                (place / "site").rename(place / "old")
            else:
                shutil.rmtree(place / "site")
            save()
            (place / "site").mkdir()
            for name in NAMES:
                (place / name).write_bytes(b"\0his")
            save()
            if way == "moved":
                shutil.rmtree(place / "old")
                save()
            files = list(agree(ben, place, ana).values())
            wrong = [name for name in NAMES if files.count(b"\0hers " + name.encode()) != (not CONTROL)]
            expect(not wrong, f"once the folder is {way}, {len(wrong)} of Ana's versions are lost or doubled, such as {wrong[:3]}")
            expect(files.count(b"\0his") == len(NAMES), "some of Ben's are gone")


@rig.bar
def check() -> str:
    need_fuse()
    replace("moved")
    replace("removed")
    return "each is kept once"
