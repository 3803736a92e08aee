"""In his mount, Ben's ignored `site.env` hides one that Ana has saved. He renames his to `off.env` for a moment, and back.

Right: his file, which was ignored under both names, stays here. CONTROL=1: Ana has no such file.
"""

import time

import rig
from folders import put, tree
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):

            def settle() -> None:
                for device in (ben, ana) * 2:
                    device.do("sync")

            put(ben, ".crannyignore", b"*.env\n")
            time.sleep(2)
            (place / "site.env").write_text("SECRET")
            if not CONTROL:
                put(ana, "site.env", b"hers")
            settle()
            (place / "site.env").rename(place / "off.env")
            settle()
            (place / "off.env").rename(place / "site.env")
            settle()
            expect(b"SECRET" not in tree(ana).values(), f"Ana has {tree(ana)}")
            expect(CONTROL or tree(ana) == {"site.env": b"hers"}, f"Ana has {tree(ana)}")
            expect((place / "site.env").read_text() == "SECRET", "his file is gone")
            return "his file stays"
