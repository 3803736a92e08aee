"""Two drafts are shared. Ana moves the second over the first, and unshares that name before any sync.

`unshare` ends only the replaced file's link, and says that no link opens the file. The other does, and shows her later edits.
Right: after `done`, no link opens the file that is at that path.
CONTROL=1 syncs between the move and `unshare`.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, opened = world.found("ana"), world.root / "opened"
        story, draft = ana.folder / "story.txt", ana.folder / "story-v2.txt"
        story.write_bytes(b"The first draft.\n")
        draft.write_bytes(b"A better one.\n")
        ana.do("sync")
        links = [ana.field("link", "share", file) for file in (story, draft)]
        draft.rename(story)
        if rig.CONTROL:
            ana.do("sync")
        ana.do("unshare", story)
        story.write_bytes(b"A better one.\nThe source is the deputy mayor.\n")
        ana.do("sync")
        outsider = world.device("outsider", init=False)
        for link in links:
            if outsider.attempt("open", link, opened)[0] == 0:
                raise rig.Short(f"after `done`, a link gives {opened.read_bytes()!r}")
        return "no link opens the file"
