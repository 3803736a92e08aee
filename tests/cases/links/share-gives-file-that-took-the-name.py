"""Ben has renamed story.txt, and given its name to his notes. Ana, who has not synced since, shares the story.txt on her disk.

The link gives Ben's notes, while her disk still has the story there.
Right: the link gives the file that Ana named, or `share` refuses.
CONTROL=1 gives the name to no other file, and leaves the story as it is.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, opened = world.found("ana"), world.root / "opened"
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"The harbour contract was rigged.\n")
        ana.write("notes.txt", b"The source is the deputy mayor.\n")
        world.settle(ana, ben)
        if not rig.CONTROL:
            (ben.folder / "story.txt").rename(ben.folder / "story-published.txt")
            (ben.folder / "notes.txt").rename(ben.folder / "story.txt")
        ben.do("sync")
        status, lines = ana.attempt("share", ana.folder / "story.txt")
        if status:
            return "`share` refuses"
        world.device("outsider", init=False).do("open", lines[0]["link"], opened)
        rig.expect(b"deputy mayor" not in opened.read_bytes(), "the link gives the notes")
        return "the link gives the story"
