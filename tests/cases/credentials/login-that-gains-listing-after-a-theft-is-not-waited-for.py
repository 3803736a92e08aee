"""A laptop has a login of its own, which cannot list. The laptop is stolen, that login is then let list, and `revoke` says `done`.

Right: nobody else can try that login, so `done` waits for the word that it is cancelled. CONTROL=1: the login can list from the start.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        if CONTROL:
            server.let_list("laptop")
        laptop.do("store", "login", server.url())
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        server.let_list("laptop")
        expect(
            not is_done(desk, "20s" if CONTROL else "120s", trusts_logins=False),
            f"`done`, yet the laptop's login lists {server.listed('laptop')} objects",
        )
        expect(server.url() in desk.stderr, f"`revoke` does not name the store: {desk.stderr}")
        server.accept("shared")
        desk.do("store", "cancelled", desk.folder, server.url(), "laptop")
        expect(is_done(desk, "120s"), f"never `done`: {desk.stderr}")
        return "`done` waits for the laptop's login"
