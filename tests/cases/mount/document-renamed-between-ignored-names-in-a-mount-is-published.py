"""Ben ignores `*.env`. In his mount he renames Ana's `site.env` to `mine.env`, and then writes a secret into it.

Right: the secret stays here. CONTROL=1 makes `mine.env` as a copy.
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
            put(ana, "site.env", b"hers")
            settle(ana, ben)
            rig.wait_until((place / "site.env").read_bytes, 30, "setting up: her file")
            if CONTROL:
                (place / "mine.env").write_bytes(b"hers")
            else:
                (place / "site.env").rename(place / "mine.env")
            settle(ben, ana)
            (place / "mine.env").write_text("SECRET")
            settle(ben, ana)
            expect(b"SECRET" not in tree(ana).values(), f"Ana has {tree(ana)}")
            return "the secret stays"
