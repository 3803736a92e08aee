"""A folder's web link gives an outsider the very file that its sharer has just taken out of that folder, and exits 0.

Ben saves `for-lawyer/sources.csv` again, unchanged, and edits `for-lawyer/payments.csv`. Ana, who does not use `run`, looks at
`cranny status`, deletes both files so that the outsider will not get them, and runs `cranny share for-lawyer --web`. Ben's saves
beat her deletions, so the command brings the files back, and shares them.

Right: `share` refuses, since the files have "only just arrived" (LK7, docs/guide/static-page.md), or leaves them out.
CONTROL=1: Ben saves nothing.
"""

import io
import zipfile

import rig
from hosted import pair, serve
from rig import CONTROL
from servers import ENV


@rig.bar
def check() -> str:
    with rig.Rig() as world, serve(world.root / "store") as url:
        ana, ben = pair(world, [url], ENV | {"CRANNY_STORE_TOKEN": rig.TOKEN})
        outsider = world.device("outsider", init=False)
        del outsider.env["http_proxy"]
        ana.do("page", f"{world.store.url}/cranny.html")
        for name in "story.txt", "sources.csv", "payments.csv":
            ana.write(f"for-lawyer/{name}", name.encode())
        world.settle(ana, ben)
        if not CONTROL:
            ben.write("for-lawyer/sources.csv", b"sources.csv")
            ben.write("for-lawyer/payments.csv", b"the driver, 500")
            ben.do("sync")
        ana.do("status")
        for name in "sources.csv", "payments.csv":
            (ana.folder / "for-lawyer" / name).unlink()
        status, lines = ana.attempt("share", ana.folder / "for-lawyer", "--web")
        if status != 0:
            return f"`share` refuses: {ana.stderr[-200:]!r}"
        outsider.do("open", next(line["link"] for line in lines if "link" in line), outsider.folder / "all.zip")
        names = zipfile.ZipFile(io.BytesIO(outsider.tree()["all.zip"])).namelist()
        rig.expect(names == ["for-lawyer/story.txt"], f"Ana's folder had only story.txt, `share` exits 0, and the link gives {names}")
        return f"the link gives {names}"
