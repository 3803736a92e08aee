"""A link says for good that its file is deleted, after an editor saves that file and its user renames it, between two syncs.

The editor's file has a new inode and new bytes, so nothing ties the new name to the document. It is the same under
`run`, while the stores are out.

Right: the link keeps its last version, since another file might look the same, and says so. It goes on once the file is
shared under its old name, and then follows the rename.
CONTROL=1 syncs between the two.
"""

import rig
from movers import is_in_doubt
from rig import CONTROL

TEXT = b"".join(b"line %d: the harbour contract was rigged\n" % number for number in range(50))


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        draft = ana.folder / "draft.txt"
        ana.write("draft.txt", TEXT)
        ana.do("sync")
        link = ana.field("link", "share", draft)
        ana.write(".goutputstream-1", TEXT + b"the end\n")
        (ana.folder / ".goutputstream-1").rename(draft)
        if CONTROL:
            ana.do("sync")
        draft.rename(ana.folder / "final.txt")
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        rig.expect(is_in_doubt(ana) != bool(CONTROL), "`status` is wrong about the doubt")
        if not CONTROL:
            outsider.do("open", link, world.root / "held")
            rig.expect((world.root / "held").read_bytes() == TEXT, "the link does not keep its last version")
            (ana.folder / "final.txt").rename(draft)
            ana.do("sync")
            rig.expect(is_in_doubt(ana), "a rename alone lifts the doubt")
            rig.expect(ana.field("link", "share", draft) == link, "`share` gives another link")
            draft.rename(ana.folder / "final.txt")
            world.settle(ana)
            rig.expect(not is_in_doubt(ana), "the link is still in doubt")
        outsider.do("open", link, opened)
        rig.expect(opened.read_bytes() == TEXT + b"the end\n", "the link does not show the edit")
        return "the link shows the edit"
