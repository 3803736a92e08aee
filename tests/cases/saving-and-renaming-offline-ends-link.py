"""An editor saves a shared file and its user renames it, just as the store goes out under `run`. The old name's deletion is queued.

Right: the link keeps its last version, since another file might look the same, and says so. It goes on once the file is
shared under its old name, and then follows the rename.
CONTROL=1 leaves the store up.
"""

import time

import rig
from movers import REPORT, edit, is_in_doubt
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write(REPORT, prose("report", 200).encode())
        link = ana.field("link", "share", ana.folder / REPORT)
        ana.start()
        time.sleep(3)
        edit(ana)
        final = (ana.folder / REPORT).rename(ana.folder / "final.txt")
        world.store.down = not CONTROL
        time.sleep(45)
        world.store.down = False
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        outsider.do("open", link, opened)
        rig.expect(opened.read_bytes() == prose("report", 200).encode(), "the link does not keep its last version")
        rig.expect(is_in_doubt(ana), "`status` does not say that the link is in doubt")
        final.rename(ana.folder / REPORT)
        world.settle(ana)
        rig.expect(ana.field("link", "share", ana.folder / REPORT) == link, "`share` gives another link")
        (ana.folder / REPORT).rename(final)
        world.settle(ana)
        rig.expect(not is_in_doubt(ana), "the link is still in doubt")

        def shows_edit() -> bool:
            opened.unlink(missing_ok=True)
            return outsider.attempt("open", link, opened)[0] == 0 and opened.read_bytes() == final.read_bytes()

        rig.wait_until(shows_edit, 60, "the link does not show the edit")
        return "the link shows the edit"
