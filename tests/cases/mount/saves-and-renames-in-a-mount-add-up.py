"""However a mount's unsaved changes mix saves and renames, each file keeps its history through a restart, and an unseen version stays."""

import subprocess
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse, restart
from rig import expect
from world import World

SAVES = {
    "temp": "echo Ben $0 > $f.t; mv $f.t $f",
    "vim": "mv $f $f~; echo Ben $0 > $f; rm $f~",
    "emacs": "mv $f $f~; echo Ben $0 > $f",
    "git": "rm $f; echo Ben $0 > $f",
}
MOVE = "mv $f $f-2; f=$f-2"
WAYS = {
    f"{state}-{kind}-{at}": "; ".join(steps)
    for state in ("seen", "unseen")
    for kind, save in SAVES.items()
    for at, steps in enumerate([(save, MOVE), (MOVE, save), (save, MOVE, save, save)])
}


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            for name in *WAYS, "unseen-removed":
                put(ana, name, b"\0first " + name.encode())
            unseen = [name for name in agree(ben, place, ana) if name.startswith("unseen")]
            for name in unseen:
                put(ana, name, b"\0hers " + name.encode())
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            ben.do("pause")
            for name, script in (WAYS | {"unseen-removed": SAVES["temp"] + "; rm $f"}).items():
                subprocess.run(["sh", "-ec", f"f=$0; {script}", name], cwd=place, check=True)
            restart(ben, place)
            ben.do("resume")
            ben.do("sync")
            for backup in place.glob("*~"):
                backup.unlink()
            files = agree(ben, place, ana)
            lost = [name for name in unseen if b"\0hers " + name.encode() not in files.values()]
            expect(not lost, f"Ana's versions of {lost} are gone")
            for name in WAYS:
                expect(files.get(f"{name}-2") == f"Ben {name}\n".encode(), f"{name}: Ben's edit is gone")
                expect(name in unseen or len(ana.do("history", ana.folder / f"{name}-2")) == 2, f"{name} has lost its history")
            expect(len(files) == len(WAYS) + len(unseen), f"{list(files)} are left")
            return f"{len(files)} files are left"
