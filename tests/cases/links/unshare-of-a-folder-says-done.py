"""Ana runs `unshare` on a folder that holds a shared file, and that was empty when it first synced. It says `done`, and the link opens.

Right: it ends the link, or refuses. CONTROL=1: the folder has never been empty.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, outsider = world.found("ana"), world.device("outsider", init=False)
        if not CONTROL:
            (ana.folder / "lawyer").mkdir()
        ana.do("sync")
        ana.write("lawyer/story.txt", b"a story\n")
        link = ana.field("link", "share", ana.folder / "lawyer/story.txt")
        is_done = ana.attempt("unshare", ana.folder / "lawyer")[0] == 0
        opens = outsider.attempt("open", link, outsider.folder / "story.txt")[0] == 0
        rig.expect(not (is_done and opens), "`unshare` says done, and the link opens")
        return "no false `done`"
