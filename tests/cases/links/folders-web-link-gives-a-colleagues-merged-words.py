"""A folder's web link gives an outsider a colleague's words that its sharer has never seen, and exits 0.

Ben adds a source's name at the end of `for-lawyer/notes.md`, and syncs. Ana, who has not heard of that, mends the first line and
runs `cranny share for-lawyer --web`. The command reads the news, merges the two edits, and takes the merge for Ana's own work.

Right: `share` refuses, as it does for a file that "has only just arrived" (LK7, docs/guide/static-page.md), or shows what Ana saw.
CONTROL=1: Ana edits another file of the folder, so nothing is merged.
"""

import io
import zipfile

import rig
from hosted import pair, serve
from rig import CONTROL
from servers import ENV

NOTES = b"Teh story\n\none\ntwo\nthree\nfour\n"
SECRET = b"Our source is the mayor's driver.\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world, serve(world.root / "store") as url:
        ana, ben = pair(world, [url], ENV | {"CRANNY_STORE_TOKEN": rig.TOKEN})
        outsider = world.device("outsider", init=False)
        del outsider.env["http_proxy"]
        ana.do("page", f"{world.store.url}/cranny.html")
        for name in "notes.md", "letter.md":
            ana.write(f"for-lawyer/{name}", NOTES)
        world.settle(ana, ben)
        ben.write("for-lawyer/notes.md", NOTES + SECRET)
        ben.do("sync")
        ana.write("for-lawyer/letter.md" if CONTROL else "for-lawyer/notes.md", NOTES.replace(b"Teh", b"The"))
        status, lines = ana.attempt("share", ana.folder / "for-lawyer", "--web")
        if status != 0:
            return f"`share` refuses: {ana.stderr[-200:]!r}"
        outsider.do("open", next(line["link"] for line in lines if "link" in line), outsider.folder / "all.zip")
        given = zipfile.ZipFile(io.BytesIO(outsider.tree()["all.zip"])).read("for-lawyer/notes.md")
        rig.expect(SECRET not in given, f"`share` exits 0, and the outsider reads words that Ana never saw: {given!r}")
        return "the link shows what Ana saw"
