"""Ana replaces the synced latest.txt by a symbolic link to a draft, shares latest.txt, and unshares it.

`share` gives a link to the draft. `unshare` looks only at the file that was replaced and says `done`, and the link opens.
Right: the link ends, or one of the two commands does not exit 0.
CONTROL=1 has no file there before the symbolic link.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        latest = ana.folder / "latest.txt"
        ana.write("story-v2.txt", b"A better draft.\n")
        if not rig.CONTROL:
            latest.write_bytes(b"The first draft.\n")
        ana.do("sync")
        latest.unlink(missing_ok=True)
        latest.symlink_to("story-v2.txt")
        world.settle(ana)
        status, lines = ana.attempt("share", latest)
        if status or ana.attempt("unshare", latest)[0]:
            return "a command refuses"
        outsider = world.device("outsider", init=False)
        rig.expect(outsider.attempt("open", lines[0]["link"], world.root / "opened")[0], "the link opens after `done`")
        return "the link has ended"
