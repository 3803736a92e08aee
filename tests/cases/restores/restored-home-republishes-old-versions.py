"""A home that is restored from a backup publishes a colleague's old versions as new work.

Ben's folder is on a drive of its own. His home directory is backed up. Ana then adds a file, and rewrites
a line of prose twice, and Ben's device fetches it all. While Ben's device is off, Ana deletes that file and
takes that line back. Ben's system disk is restored from the backup, and the folder's drive is untouched.
Ben edits nothing.

Right: Ben's folder catches up with Ana's, and hers stays as she left it. Wrong: the deleted file and the
deleted line come back on every device. CONTROL=1 leaves Ben's home as it was. Exits 0 if nothing comes back.
"""

import os
import shutil
import time

import rig
from folders import texts
from rig import present
from world import World

DRAFT = "The ministry paid twice.\n\nNobody would comment.\n\nThe audit is due in May.\n"
NAMED = DRAFT.replace("Nobody would comment.", "Our source is the deputy treasurer.")


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")

        def spread() -> None:
            rig.wait_until(lambda: texts(ben) == texts(ana), 60, "Ana's work on Ben's device")
            ben.do("sync")

        (ana.folder / "story.md").write_text(DRAFT)
        spread()
        backup = ben.backup("backup")
        (ana.folder / "story.md").write_text(DRAFT.replace("comment", "talk"))
        spread()
        (ana.folder / "story.md").write_text(NAMED)
        (ana.folder / "sources.txt").write_text("names and numbers\n")
        spread()
        ben.kill()
        (ana.folder / "story.md").write_text(DRAFT.replace("May", "June"))
        (ana.folder / "sources.txt").unlink()
        ana.do("sync")
        wanted = texts(ana)
        if not os.environ.get("CONTROL"):
            shutil.rmtree(ben.home)
            shutil.copytree(backup / "home", ben.home)
        for device in (ben, ana, ben, ana):
            device.attempt("sync")
            time.sleep(1)
        print("Ana left:", wanted, "\nAna has: ", texts(ana), "\nAna's status:", present(ana.status())["state"])
        rig.expect(texts(ana) == wanted, "Ben's device published old versions, though Ben changed nothing")
        return "nothing old was published"


rig.bar(check)
