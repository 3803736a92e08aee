"""A file that one renames offline while a colleague deletes it comes back unflagged, with no history.

Ana deletes `story.txt`. Ben, who has not synced, renames it. The file stays, as it should, but as a new
document: Ben's `status` does not flag it, so nobody learns that a deletion was overruled, and `history`
has lost its earlier versions. Right: "edits or renames / deletes: the file stays, and its editor's
`status` flags it", and renames keep the history.
CONTROL=1 has Ben edit it instead.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for text in (b"first\n", b"second\n"):
            ana.write("story.txt", text)
            world.settle(ana, ben)
        (ana.folder / "story.txt").unlink()
        ana.do("sync")
        if CONTROL:
            ben.write("story.txt", b"third\n")
        else:
            (ben.folder / "story.txt").rename(ben.folder / "final.txt")
        world.settle(ben, ana)
        (path,) = ben.tree()
        flagged, versions = ben.field("conflicts", "status"), len(ben.do("history", ben.folder / path))
        figure = f"ben's `status` flags {flagged}; versions in the history of {path}: {versions}"
        rig.expect(flagged and versions >= 3, figure)
        return figure


rig.bar(check)
