"""Of 30 deletions in a mount, 15 pass before the brake holds the rest. Those stay held after a restart, though they are fewer than 20."""

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for number in range(30):
            put(ana, str(number), b"%d" % number)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            for numbers, status in (range(15), 0), (range(15, 30), 75):
                for number in numbers:
                    (place / str(number)).unlink()
                rig.expect(ben.attempt("sync")[0] == status, f"setting up: `sync` does not exit {status}")
            restart(ben, place)
            rig.expect(ben.attempt("sync")[0] == 75, "the held deletions are saved unasked")
            ben.do("deletions", ben.folder, "--undo")
            rig.expect(len(agree(ben, place, ana)) == 30, "the files are not back")
            return "15 stay held"
