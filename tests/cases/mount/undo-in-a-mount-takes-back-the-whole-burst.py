"""A program turns notes in a mount into noise, and renames every other one. 15 are saved before the brake closes. `--undo` restores all."""

import os

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart
from rig import expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for number in range(30):
            put(ana, f"notes/{number}.txt", b"The council met on day %d.\n" % number * 50)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            before = agree(ben, place, ana)
            for numbers, status in (range(15), 0), (range(15, 30), 75):
                for number in numbers:
                    (file := place / f"notes/{number}.txt").write_bytes(os.urandom(2000))
                    if number % 2:
                        file.rename(f"{file}.locked")
                expect(ben.attempt("sync")[0] == status, f"`sync` does not exit {status}")
            restart(ben, place)
            expect(ben.attempt("sync")[0] == 75, "the held files are saved unasked")
            ben.do("deletions", ben.folder, "--undo")
            after = agree(ben, place, ana)
            expect(after == before, f"these differ: {[path for path in before | after if before.get(path) != after.get(path)]}")
            return "30 notes are back"
