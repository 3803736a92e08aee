"""An editor saves a shared file and its user renames it, while the store is out. The old name's deletion could be queued.

Right: a link follows an edit, and a rename in its folder.
CONTROL=1 leaves the store up.
"""

import rig
from movers import REPORT, edit
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write(REPORT, prose("report", 200).encode())
        link = ana.field("link", "share", ana.folder / REPORT)
        edit(ana)
        final = (ana.folder / REPORT).rename(ana.folder / "final.txt")
        world.store.down = not CONTROL
        ana.attempt("sync", "--timeout", "10s")
        world.store.down = False
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status == 0 and opened.read_bytes() == final.read_bytes(), "the link does not show the edit")
        return "the link shows the edit"
