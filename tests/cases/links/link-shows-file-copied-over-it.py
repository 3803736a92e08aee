"""`cp private/sources.txt report.txt` gives the private file to whoever holds the link to the report.

Right: the link shows the version that was shared, and `status` says that the file has changed. CONTROL=1 leaves out the copy.
"""

import subprocess

import rig
from movers import REPORT, SOURCES, link_is, share_report, shown
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        link = share_report(ana)
        shared = (ana.folder / REPORT).read_bytes()
        if not CONTROL:
            subprocess.run(["cp", SOURCES, REPORT], cwd=ana.folder, check=True)
        world.settle(ana)
        got = shown(world.device("outsider", init=False), link)
        rig.expect(got == shared, f"the link gives {got!r}")
        rig.expect(link_is("changed", ana) != bool(CONTROL), "`status` is wrong about the change")
        return "the link shows what was shared"
