"""Replacing the shared login with a narrow one ends the wait for the lost device's own login too.

The laptop has a login of its own. The server later lets every user list, and the revocation waits for the shared login and for
the laptop's. The admin takes the first step that it prints: a narrow login in place of the shared one, which is cancelled.
`done` follows, though nobody has cancelled the laptop's login or said so.

Right: `done` waits for `store cancelled` (docs/guide/stores.md). CONTROL=1 gives the new shared login the power to list too.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop", "next") as server:
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        laptop.do("store", "login", server.url())
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        server.let_list("shared", "laptop", *["next"] * CONTROL)
        desk.do("store", "check", desk.folder)
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "20s")
        expect("cranny store cancelled" in f"{lines}{desk.stderr}", "set-up: the revocation does not ask for the laptop's login")
        desk.env = login("next")
        desk.do("store", "credential", desk.folder, server.url())
        server.accept("laptop", "next")
        expect(not is_done(desk, "40s"), f"`done`, yet the laptop's own login lists {server.listed('laptop')} objects")
        server.accept("next")
        desk.do("store", "cancelled", desk.folder, server.url(), "laptop")
        expect(is_done(desk, "60s"), f"never `done`: {desk.stderr}")
        return "`done` waits for the laptop's own login"
