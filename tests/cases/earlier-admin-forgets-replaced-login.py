"""A change of keys by an admin of the last release drops the replaced logins that revocations are to try.

The desk replaces a login that cannot list, and does not cancel it. A second admin, who has not upgraded yet, changes a role.
Later the first login comes to list. The desk's revocation no longer knows of it, and says `done`.

Right: `done` waits while a replaced credential can list (docs/stores.md). CONTROL=1 has the second admin upgrade first.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect, program, release


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "first", "second") as server:
        rig.cranny = release(2)
        desk, laptop = pair(rig, [server.url()], login("first"))
        rig.cranny = program("cranny")
        invite = desk.field("invite", "invite", desk.folder, "--admin")
        desk.start()
        rig.cranny = release(2)
        office = rig.device("office")
        office.env = login("first")
        office.do("join", invite, office.folder)
        rig.cranny = program("cranny")
        desk.stop()
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        desk.env = login("second")
        desk.do("store", "credential", desk.folder, server.url())

        rig.cranny = program("cranny") if CONTROL else release(2)
        office.do("sync")
        office.do("role", office.folder, "laptop", "read-only")
        rig.cranny = program("cranny")
        rig.settle(desk, office)

        server.let_list("first")
        expect(not is_done(desk, "45s"), f"`done`, yet the login on the laptop's disk lists {server.listed('first')} objects")
        server.accept("second")
        expect(is_done(desk, "60s"), f"never `done`: {desk.stderr}")
        return "`done` waits for the first login"
