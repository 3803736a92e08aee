"""`store destroyed` forgets that store's replaced logins, though they list another store on the same server.

A login that can list is replaced, and not cancelled. The space then moves to another path on the server. The admin wipes the
old one and declares it destroyed, as `store remove` asks. The revocation of a laptop that has the first login says `done`.

Right: `done` waits while a replaced credential can list on a store of its server (docs/guide/stores.md). CONTROL=1 declares nothing.
"""

import shutil

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "wide", "narrow") as server:
        server.let_list("wide")
        desk, laptop = pair(rig, [server.url("old")], login("wide"))
        desk.write("leads.txt", b"leads")
        desk.env = login("narrow")
        desk.do("store", "credential", desk.folder, server.url("old"))
        desk.do("store", "add", desk.folder, server.url("new"))
        desk.do("store", "remove", desk.folder, server.url("old"))
        rig.settle(desk, laptop)
        if not CONTROL:
            shutil.rmtree(server.root / "data/old")
            desk.do("store", "destroyed", desk.folder, server.url("old"))
        expect(not is_done(desk, "45s"), f"`done`, yet a login that the laptop had lists {server.listed('wide', 'new')} objects")
        server.accept("narrow")
        expect(is_done(desk, "60s"), f"never `done`: {desk.stderr}")
        return "`done` waits for the first login"
