"""An edit that meets a rename forks the document without a word, if the renamer had edited another line.

Ana mends the first line of `draft.txt` and renames it to `final.txt`. Ben, offline, changes its last line.
Either change alone would be merged with his. Together they leave `final.txt` without his edit and bring
`draft.txt` back without hers, and no device's `status` names a conflict. Right: "the edit, under the new
name", or else a clash that `status` names.
CONTROL=1 leaves out Ana's edit.
"""

import rig
from rig import CONTROL

TEXT = b"first\n\ntwo\n\nthree\n\nlast\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("draft.txt", TEXT)
        world.settle(ana, ben)
        if not CONTROL:
            ana.write("draft.txt", TEXT.replace(b"first", b"ana's first"))
            ana.do("sync")
        (ana.folder / "draft.txt").rename(ana.folder / "final.txt")
        ana.do("sync")
        ben.write("draft.txt", TEXT.replace(b"last", b"ben's correction"))
        world.settle(ben, ana)
        conflicts = [device.field("conflicts", "status") for device in (ana, ben)]
        figure = f"ana has {ana.tree()}; conflicts listed: {conflicts}"
        rig.expect(b"ben's correction" in ana.tree()["final.txt"] or any(conflicts), figure)
        return figure


rig.bar(check)
