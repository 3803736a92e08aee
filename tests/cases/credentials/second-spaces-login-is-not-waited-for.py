"""A login with which a device has created a space of its own counts for nothing in another space on the same server.

That login can list the shared space's store. The laptop syncs both spaces, and is then lost.

Right: "A login that the device was given for another URL on the same server counts too" (docs/guide/stores.md).
CONTROL=1 creates the second space with another login, and gives the laptop's by `store login`.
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
        laptop.env = login("other" if CONTROL else "laptop")
        laptop.do("create", rig.root / "private", "--store", server.url("private"), "--staleness", "0s")
        laptop.env = login("laptop")
        if CONTROL:
            laptop.do("store", "login", server.url("private"))
        rig.settle(desk, laptop)
        expect(not is_done(desk, "45s"), f"`done`, yet the login on the laptop lists {server.listed('laptop')} objects")
        return "`done` waits for the laptop's login"
