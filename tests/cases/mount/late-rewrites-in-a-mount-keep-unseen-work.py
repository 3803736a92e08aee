"""Scripts in a mount take away a colleague's unseen versions, very many or by way of a backup. They go on a restart and over a minute later.

Right: each of her versions is kept once. CONTROL=1 reads her versions first, and then none is.
"""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart, shown
from rig import CONTROL, expect
from world import World

MANY = [f"page{n}" for n in range(80)]

# What comes before the halt, and what after.
WAYS = {
    "moved": ("mv $0 $0.old", "echo his > $0; rm $0.old"),
    "replaced": ("mv $0 $0.old; echo his > $0", "rm $0.old"),
    "dropped": ("mv $0 $0.old; sleep 1; rm $0.old", "echo his > $0.t; mv $0.t $0"),
}


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana, names = world.found("ana", 0), [*MANY, *WAYS]
        with mounted(world, ana) as (ben, place):
            for name in names:
                put(ana, name, b"\0first " + name.encode())
            agree(ben, place, ana)
            for name in names:
                put(ana, name, b"\0hers " + name.encode())
            for device in ana, ben:
                device.do("sync")
            rig.wait_until(lambda: all((place / it).stat().st_size == 6 + len(it) for it in names), 60, "setting up: her versions")
            if CONTROL:
                shown(place)

            def take_step(step: int) -> None:
                for name, steps in WAYS.items():
                    subprocess.run(["sh", "-ec", steps[step], name], cwd=place, check=True)

            for name in MANY:
                (place / name).unlink()
            ben.attempt("sync")
            ben.attempt("deletions", place, "--confirm")
            take_step(0)
            ben.do("sync")
            restart(ben, place)
            time.sleep(63)
            take_step(1)
            for name in MANY:
                (place / name).write_bytes(b"his\n")
            files = list(agree(ben, place, ana).values())
            wrong = [name for name in names if files.count(b"\0hers " + name.encode()) != (not CONTROL)]
            expect(not wrong, f"Ana's versions of {wrong} are lost or doubled")
            expect(files.count(b"his\n") == len(names), "some of Ben's are gone")
            return f"{len(files)} files are left"
