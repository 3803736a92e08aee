"""Ben has an ignored file in a folder of his mount. Ana replaces that folder with a file.

Right: his mount still shows his file, under some path, and it stays here though its rule names the old one.
CONTROL=1: she only removes the folder.
"""

import shutil
import time

import rig
from folders import put, settle, tree
from mounts import agree, mounted, need_fuse, restart, shown
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, ".crannyignore", b"/site/mine.env\n")
            put(ana, "site/page.txt", b"a page")
            agree(ben, place, ana)
            time.sleep(2)
            (place / "site/mine.env").write_text("SECRET")
            settle(ben, ana)
            shutil.rmtree(ana.folder / "site")
            if not CONTROL:
                put(ana, "site", b"a file")
            settle(ana, ben)
            rig.wait_until(lambda: not (place / "site/page.txt").exists(), 30, "setting up: her deletion")
            rig.wait_until(lambda: CONTROL or any(path.is_file() for path in place.glob("site*")), 30, "setting up: her file")
            time.sleep(2)
            expect(b"SECRET" in shown(place).values(), f"the mount shows {shown(place)}")
            restart(ben, place)
            settle(ben, ana)
            expect(b"SECRET" in shown(place).values() and b"SECRET" not in tree(ana).values(), f"after a restart, Ana has {tree(ana)}")
            return "his file can be reached"
