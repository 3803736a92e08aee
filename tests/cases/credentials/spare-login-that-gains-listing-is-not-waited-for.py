"""A laptop has a login for a space of its own, on the server of a shared one. That login is later let list. The laptop goes on syncing, and never
tries it again on the shared store. It is stolen, and `revoke` says `done`.

Right: `done` waits for credentials that can list. CONTROL=1: the login can list from the start.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect, need


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        if CONTROL:
            server.let_list("laptop")
        laptop.do("create", rig.root / "private", "--store", server.url("private"), "--staleness", "0s")
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        server.let_list("laptop")
        laptop.env |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        argv = laptop.argv
        laptop.argv = lambda *args: [need("faketime"), "-f", "+3d", *argv(*args)]  # Days pass.
        rig.settle(laptop, desk)
        expect(not is_done(desk, "20s"), f"`done`, yet the login on the laptop lists {server.listed('laptop')} objects")
        return "`done` waits for the laptop's spare login"
