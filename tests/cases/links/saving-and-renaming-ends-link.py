"""A link says for good that its file is deleted, after an editor saves that file and its user renames it, between two syncs.

The editor's file has a new inode and new bytes, so nothing ties the new name to the document. It is the same under
`run`, while the stores are out.

Right: that looks like a deletion and a new file, so the link stops, and `status` says so. Once the file is restored, the
same link can be given the edit, and outlasts a rename.
"""

import rig
from movers import expect_link_recovers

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
        draft.rename(ana.folder / "final.txt")
        world.settle(ana)
        return expect_link_recovers(world, ana, link, TEXT, (draft, ana.folder / "final.txt"))
