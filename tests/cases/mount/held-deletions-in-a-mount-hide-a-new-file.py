"""While a mount holds the deletion of a folder, it shows a colleague's new file there, which outlasts the confirming."""

import shutil

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for number in range(30):
                put(ana, f"desk/inner/{number}.txt", b"note %d" % number)
            agree(ben, place, ana)
            ben.do("pause")
            shutil.rmtree(place / "desk")
            ben.do("resume")
            ben.attempt("sync")
            expect(not (place / "desk").exists(), "the folder is back with nothing in it")
            put(ana, "desk/inner/new.txt", b"news")
            ana.do("sync")
            wait_until((place / "desk/inner/new.txt").exists, 40, "the mount does not show her file")
            expect(ben.do("deletions", place)[0]["held_deletions"] == 30, "the deletions are no longer held")
            ben.do("deletions", place, "--confirm")
            left = list(agree(ben, place, ana))
            expect(left == ["desk", "desk/inner", "desk/inner/new.txt"], f"{left} are left")
            return "her file shows, and stays"
