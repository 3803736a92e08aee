"""A FUSE driver takes a request to swap two files for a plain rename. Ben saves just before a colleague's version is swapped in.

`strace` only holds `sync` up before each rename of that name.

Right: both are kept. CONTROL=1: the driver refuses to swap.
"""

import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

BENS = b"ben's only copy of an hour's work\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive", flags="some" if CONTROL else "ignored") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("story.doc", b"the first draft\n")
        world.settle(ana, ben)
        ana.write("story.doc", b"ana's second draft\n")
        ana.do("sync")
        (calls := world.root / "calls").touch()
        slow = [rig.need("strace"), "-f", "-o", str(calls), "-P", "story.doc", "-e", "trace=renameat2"]
        with subprocess.Popen([*slow, "-e", "inject=renameat2:delay_enter=3s", *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL):
            rig.wait_until(lambda: "renameat2(" in calls.read_text(), 120, "setting up: the rename")
            ben.write("story.doc", BENS)
        world.settle(ben, ana)
        rig.expect(BENS in ana.tree().values(), f"Ben's save is nowhere: he has {ben.tree()}")
        return "both are kept"
