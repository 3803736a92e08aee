"""Two folders are saved by one `sync`, and each is shared on the web. `unshare` of one says that the other's link may show it.

Right: it exits 0. It still names a link that does show a file which has left its folder, whichever release made that link.
CONTROL=1 saves the folders one by one.
"""

import rig
from disks import machine
from folders import put, settle, stop, use_program
from hosted import serve
from rig import CONTROL, expect, program, release
from world import World


@rig.bar
def check() -> str:
    for maker in release(3), program("cranny"):
        with World(0) as world, serve(world.root / "store") as url:
            ana, ben = (machine(world, name) for name in ("ana", "ben"))
            for one in ana, ben:
                use_program(one, maker)
                one.do("init", one.name, "--member", one.name)
            ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
            ana.do("page", "http://127.0.0.1:9/cranny.html")
            put(ana, "evidence/scan", b"\0first")
            invite = ana.do("invite", ana.folder)[0]["invite"]
            ana.start()
            ben.do("join", invite, ben.folder)
            stop(ana)
            settle(ana, ben)
            for one in ana, ben:
                put(one, "evidence/scan", b"\0" + one.name.encode())
            settle(ana, ben)
            ana.do("share", ana.folder / "evidence", "--web")

            # A conflict copy that is moved becomes a document that never lay in the folder.
            use_program(ana, program("cranny"))
            (ana.folder / "private").mkdir()
            next((ana.folder / "evidence").glob("*conflict*")).rename(ana.folder / "private/scan")
            ana.do("sync")
            text = ana.attempt("unshare", ana.folder / "private")[2]
            expect("the link to the folder evidence may show it" in text, f"of a link by {maker}, `unshare` says: {text}")

            for folder in "harbour", "mayor":
                put(ana, f"{folder}/notes.txt", folder.encode())
                if CONTROL:
                    ana.do("sync")
            ana.do("sync")
            for folder in "harbour", "mayor":
                ana.do("share", ana.folder / folder, "--web")
            status, _, text = ana.attempt("unshare", ana.folder / "harbour")
            expect(status == 0, f"`unshare` exits {status}: {text}")
    return "only the links that show a file are named"
