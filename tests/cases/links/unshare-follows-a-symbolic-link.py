"""Ana replaces the shared story.txt by a symbolic link to another draft, and unshares story.txt.

It says `done`, about that draft. `status` still lists story.txt as shared, and its link opens.
Right: the link ends, or `unshare` does not exit 0.
CONTROL=1 only deletes the file.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        story = ana.folder / "story.txt"
        story.write_bytes(b"The first draft.\n")
        ana.write("story-v2.txt", b"A better one.\n")
        link = ana.field("link", "share", story)
        story.unlink()
        if not rig.CONTROL:
            story.symlink_to("story-v2.txt")
        if ana.attempt("unshare", story)[0]:
            return "`unshare` does not say done"
        rig.expect(world.device("outsider", init=False).attempt("open", link, world.root / "opened")[0], "the link opens after `done`")
        return "the link has ended"
