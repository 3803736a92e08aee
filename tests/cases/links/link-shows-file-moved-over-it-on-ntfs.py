"""On NTFS, a link shows an older private file that was moved over the shared one.

Ben's `sources.txt` lies beside the folder, and is older than the shared `report.txt`. He moves it over that.
Cranny tells this from an editor's save by the file's time of birth, which such a disk does not give.

Right: a link "never shows a file moved over it".
CONTROL=1: Ben's folder is on the ordinary disk.
"""

import os
import time

import rig
from drives import join_on, mounted
from rig import CONTROL

SECRET = b"the source is the deputy mayor\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("ntfs", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = world.join(ana, "ben") if CONTROL else join_on(drive, ana, "ben")
        private = ben.folder.parent / "sources.txt"
        private.write_bytes(SECRET)
        time.sleep(3)
        ana.write("report.txt", b"for the press\n")
        link = ana.field("link", "share", ana.folder / "report.txt")
        world.settle(ana, ben)
        os.rename(private, ben.folder / "report.txt")
        world.settle(ben, ana)
        rig.expect(ana.tree() == {"report.txt": SECRET}, "setting up: the move did not arrive")
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or opened.read_bytes() != SECRET, "the link to report.txt gives sources.txt, which was moved over it")
        return "the link does not show the file that was moved over it"
