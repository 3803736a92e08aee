"""`unshare` says "Done: no link opens it now" while the web link of the folder that the file was in still gives it.

The file has a link of its own, is moved out of the shared folder, and is then deleted. `unshare` looks for other links only through
the entry that the path has now, and there is none.

Right: it fails and names the folder's link, as it does before the deletion. CONTROL=1: the file is not deleted.
"""

from hosted import serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as url:
        ana = rig.device("ana")
        ana.env = ENV | {"CRANNY_STORE_TOKEN": TOKEN}
        ana.do("create", ana.folder, "--store", url)
        ana.do("page", "https://example.org/cranny.html")
        ana.write("evidence/sources.txt", b"The source is Ms Rao.\n")
        ana.write("evidence/photo.jpg", b"a photo")
        ana.do("share", ana.folder / "evidence/sources.txt")
        link = ana.field("link", "share", ana.folder / "evidence", "--web")
        moved = (ana.folder / "evidence/sources.txt").rename(ana.folder / "sources.txt")
        ana.do("sync")
        if not CONTROL:
            moved.unlink()
            ana.do("sync")
        status, lines = ana.attempt("unshare", moved)
        said = ana.stderr
        ana.do("open", link, rig.root / "got.zip")
        is_given = b"Ms Rao" in (rig.root / "got.zip").read_bytes()
        figure = f"`unshare` exits {status} with {lines} {said!r}; the folder's link still gives the file: {is_given}"
        expect("folder evidence" in said if status else not is_given, figure)
        return figure
