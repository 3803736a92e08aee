"""A save in a mount that keeps the old file as `NAME.bak` until the new one is written deletes an unseen version, if it takes a second.

Ben's editor has read `poster.xcf`. Ana saves her edit. The editor then moves the file to `poster.xcf.bak`, takes two seconds to write
the new one, and removes the backup. Ana's edit is gone for everyone, with no conflict copy.

Right: "both are kept, one as a conflict copy".
CONTROL=1 writes the new file at once.
"""

import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "poster.xcf", b"\0first draft")
        with mounted(world, ana) as (ben, place):
            agree(ben, place, ana)
            put(ana, "poster.xcf", b"\0ana's edit")
            ana.do("sync")
            ben.do("sync")
            time.sleep(2)
            backup = (place / "poster.xcf").rename(place / "poster.xcf.bak")
            with open(place / "poster.xcf", "wb", buffering=0) as file:
                file.write(b"\0ben's")
                time.sleep(0 if CONTROL else 2)
                file.write(b" edit")
            backup.unlink()
            files = agree(ben, place, ana)
            expect({b"\0ana's edit", b"\0ben's edit"} <= set(files.values()), f"a side is gone: {files}")
            return f"both are kept: {list(files)}"
