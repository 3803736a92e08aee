"""`store login` says that a revocation will wait for a login that can list, and none does, if that login once could not.

The laptop takes a login that cannot list. The server's owner later lets it. The user runs `store login` again, is told that
"revoking this device will wait until you have cancelled it", and agrees. The admins are never told, and `done` comes.

Right: a revocation waits for a device's own login if that can list (docs/guide/stores.md). CONTROL=1 leaves out the first `store login`.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        if not CONTROL:
            laptop.do("store", "login", server.url())
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        server.let_list("laptop")
        status, asked, said = laptop.in_terminal("store", "login", server.url(), answer="y")
        expect(status == 0 and "will wait" in " ".join(asked.split()), f"set-up: `store login` exits {status}: {said[-300:]!r}")
        rig.settle(laptop, desk)
        expect(not is_done(desk, "45s"), f"`done`, yet the laptop's own login lists {server.listed('laptop')} objects")
        return "`done` waits for the laptop's own login"
