"""Ana ends the link to a folder, and runs `unshare` again to be sure, as one does after `pending`. It exits 1: the space has no such file.

Right: it says `done`, but not while a file in the folder has a link. CONTROL=1: she shared a file.
"""

import rig
from hosted import serve
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, serve(world.root / "store") as url:
        ana = world.device("ana")
        del ana.env["http_proxy"]
        ana.do("create", ana.folder, "--store", url)
        ana.write("lawyer/story.txt", b"a story\n")
        story, folder = ana.folder / "lawyer/story.txt", ana.folder / "lawyer"
        shared = story if CONTROL else folder
        ana.do("page", f"{world.store.url}/cranny.html")
        ana.do("share", shared, "--web")
        ana.do("unshare", shared)
        rig.expect(ana.attempt("unshare", shared)[0] == 0, "the link has ended, and `unshare` fails")
        ana.do("share", story)
        rig.expect(ana.attempt("unshare", folder)[0] != 0, "`unshare` says done, and a file in the folder has a link")
        return "`done` again"
