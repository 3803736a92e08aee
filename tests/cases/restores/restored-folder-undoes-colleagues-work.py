"""A folder's drive that is restored from a backup deletes and reverts colleagues' saved work everywhere.

Ben's folder is backed up, and his home directory is not, as docs/guide/devices.md advises. Ana then edits a file
and adds another, and Ben's device fetches both. With Cranny stopped, the folder's drive is restored from the
backup: the same files, times and `.cranny` directory, on new inodes. Ben edits and deletes nothing.

Right: later work is fetched again, or the space pauses and asks, and Ana's folder stays as she left it.
Wrong: Ana's new file is deleted and her edit reverted, on every device. CONTROL=1 restores the home too.
Exits 0 if Ana's work stays.
"""

import os
import shutil
import time

import rig
from folders import texts
from rig import present
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")

        def spread() -> None:
            rig.wait_until(lambda: texts(ben) == texts(ana), 60, "Ana's work on Ben's device")
            ben.do("sync")

        (ana.folder / "story.md").write_text("First draft.\n")
        (ana.folder / "style.txt").write_text("House style.\n")
        spread()
        backup = ben.backup("backup")
        (ana.folder / "story.md").write_text("The finished story, after a day's work.\n")
        (ana.folder / "interview.txt").write_text("The only transcript.\n")
        spread()
        wanted = texts(ana)
        ben.kill()
        for part in ["folder", "home"][: 2 if os.environ.get("CONTROL") else 1]:
            shutil.rmtree(ben.root / part)
            shutil.copytree(backup / part, ben.root / part)
        exits = []
        for device in (ben, ana, ben, ana):
            exits.append(device.attempt("sync")[0])
            time.sleep(1)
        print("Ana left:", wanted, "\nAna has: ", texts(ana), "\n`sync` exits:", exits, "\nAna's status:", present(ana.status())["state"])
        rig.expect(texts(ana) == wanted, "Ben's restored folder undid Ana's saved work on her own device")
        return "nothing old was published, and nothing was deleted"


rig.bar(check)
