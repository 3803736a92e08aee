"""Ben ignores `*.env`. In his mount he moves his `mine.env` over a `site.env` that Ana has saved.

Right: his file, which is ignored under both names, stays here. CONTROL=1: Ana has no such file.
"""

import time

import rig
from folders import put, settle, tree
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, ".crannyignore", b"*.env\n")
            time.sleep(2)
            if not CONTROL:
                put(ana, "site.env", b"hers")
            settle(ana, ben)
            if not CONTROL:
                rig.wait_until((place / "site.env").read_bytes, 30, "setting up: her file")
            (place / "mine.env").write_text("SECRET")
            settle(ben, ana)
            (place / "mine.env").rename(place / "site.env")
            settle(ben, ana)
            expect(b"SECRET" not in tree(ana).values(), f"Ana has {tree(ana)}")
            return "his file stays"
