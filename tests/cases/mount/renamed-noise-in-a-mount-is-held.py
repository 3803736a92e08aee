"""Files that are renamed in a mount, and replaced by noise before that is saved, are held, and `--undo` brings them back."""

import os

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for number in range(30):
            put(ana, f"{number}.txt", b"note %d\n" % number * 100)
        with mounted(world, ana) as (ben, place):
            before = agree(ben, place, ana)
            ben.do("pause")
            for number in range(30):
                file, locked, noise = (place / f"{number}.{ending}" for ending in ("txt", "locked", "new"))
                noise.write_bytes(os.urandom(900))
                for old, new in [(noise, file), (file, locked)] if number % 2 else [(file, locked), (noise, locked)]:
                    old.rename(new)
            ben.do("resume")
            expect(ben.attempt("sync")[0] == 75, "nothing is held")
            ben.do("deletions", ben.folder, "--undo")
            now = agree(ben, place, ana)
            expect(now == before, f"{len(now)} files are left")
            return "they are held, and come back"
