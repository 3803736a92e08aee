"""`store login` for one space's store tells nothing to another space on the same server, whose store that login can list.

The command exits 0, and the laptop is lost before its next sync. For a space's own URL, the command tells it first.

Right: "A login that the device was given for another URL on the same server counts too" (docs/guide/stores.md).
CONTROL=1 syncs the laptop after the login.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop", "other") as server:
        server.let_list("laptop")
        desk, laptop = pair(rig, [server.url()], login("shared"))
        desk.write("leads.txt", b"leads")
        laptop.env = login("other")
        laptop.do("create", rig.root / "private", "--store", server.url("private"), "--staleness", "0s")
        rig.settle(desk, laptop)
        laptop.env = login("laptop")
        laptop.do("store", "login", server.url("private"))
        if CONTROL:
            rig.settle(laptop, desk)
        expect(not is_done(desk, "45s"), f"`done`, yet the laptop's own login lists {server.listed('laptop')} objects")
        return "`done` waits for the laptop's own login"
