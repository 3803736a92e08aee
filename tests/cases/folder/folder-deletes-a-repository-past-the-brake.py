"""`rm -rf` of a project in an ordinary folder deletes its Git objects for everyone, past the brake, and `--undo` leaves it broken.

Ana deletes a project by mistake beside `cranny run`. The deletion takes a few seconds, and reaches `.git/objects` before `.git/HEAD`.
The objects pass for Git's housekeeping. The rest is held, and `cranny deletions --undo` exits 0 and brings back only that.

Right: over 20 deletions are held, but for housekeeping "inside a repository that is still there" (FO18), and `--undo` brings the
project back whole. CONTROL=1 deletes `.git/HEAD` first.
"""

import shutil
import time

import rig
from rig import CONTROL, expect


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        objects = [f"project/.git/objects/{number % 16:02x}/{number:038x}" for number in range(400)]
        for path in [*objects, "project/.git/HEAD", *(f"project/page-{number}.txt" for number in range(30))]:
            ana.write(path, path.encode())
        world.settle(ana, ben)
        whole = ana.tree()
        ana.start()
        time.sleep(2)
        ana.do("sync")
        for path in ["project/.git/HEAD"] * CONTROL + objects:
            (ana.folder / path).unlink()
            time.sleep(0.01)
        shutil.rmtree(ana.folder / "project")
        time.sleep(5)
        world.settle(ana, ben)
        ana.do("deletions", ana.folder, "--undo")
        world.settle(ana, ben)
        lacking = [len(whole.keys() - device.tree().keys()) for device in (ana, ben)]
        expect(max(lacking) <= 20, f"`--undo` exits 0, and Ana and Ben lack {lacking} of the repository's {len(objects)} objects")
        return f"they lack {lacking}"
