"""A device's own login stops counting once its store is removed, though it lists the store beside it on the same server.

The laptop has a login of its own that can list, and the space knows that. The admin moves the space to another path on the
server, as `store add` advises for a change of options. The laptop's revocation then waits for nothing.

Right: `done` waits while the credential of a removed store can list on a store of its server (docs/guide/stores.md).
CONTROL=1 leaves the space where it is.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        server.let_list("laptop")
        desk, laptop = pair(rig, [server.url("old")], login("shared"))
        laptop.env = login("laptop")
        laptop.do("store", "login", server.url("old"))
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        if not CONTROL:
            desk.do("store", "add", desk.folder, server.url("new"))
            desk.do("store", "remove", desk.folder, server.url("old"))
            rig.settle(desk, laptop)
        expect(not is_done(desk, "45s"), f"`done`, yet the laptop's own login lists {server.listed('laptop', 'new')} objects")
        return "`done` waits for the laptop's own login"
