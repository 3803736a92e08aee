"""Ben shares story.txt, renames it, and gives its name to another file. Ana, who has not synced since, unshares the story.txt on her disk.

It says `done`, about the other file, and the link still gives her story.txt.
Right: the link ends, or `unshare` does not exit 0.
CONTROL=1 leaves the renames out.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"The harbour contract was rigged.\n")
        ana.write("next.txt", b"The bridge is late.\n")
        world.settle(ana, ben)
        link = ben.field("link", "share", ben.folder / "story.txt")
        if not rig.CONTROL:
            (ben.folder / "story.txt").rename(ben.folder / "story-published.txt")
            (ben.folder / "next.txt").rename(ben.folder / "story.txt")
        ben.do("sync")
        if ana.attempt("unshare", ana.folder / "story.txt")[0]:
            return "`unshare` does not say done"
        rig.expect(world.device("outsider", init=False).attempt("open", link, world.root / "opened")[0], "the link opens after `done`")
        return "the link has ended"
