"""`done` waits for a login that is cancelled already, if two spaces came to share it one after the other.

The laptop is in both, and syncs between the two changes. It takes the new login for one of its own in the second space.

Right: `done` comes once the shared login is replaced and cancelled, and not before. CONTROL=1: it syncs only after both changes.
"""

from hosted import pair
from logins import dav, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "first", "second", "third") as server:
        server.let_list("first", "second", "third")
        desk, laptop = pair(rig, [server.url()], login("first"))
        other = rig.root / "desk-other"
        desk.do("create", other, "--store", server.url("other"), "--staleness", "0s")
        invite = desk.field("invite", "invite", other)
        desk.start()
        laptop.do("join", invite, rig.root / "laptop-other")
        desk.stop()
        desk.env = login("second")
        desk.do("store", "credential", other, server.url("other"))
        if not CONTROL:
            laptop.do("sync", rig.root / "laptop-other")
            laptop.do("sync")
        desk.do("store", "credential", desk.folder, server.url())
        laptop.do("sync", laptop.folder)
        rig.settle(laptop, desk)
        server.accept("second", "third")
        desk.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        desk.env = login("third")
        desk.do("store", "credential", other, server.url("other"))
        desk.do("store", "credential", desk.folder, server.url())
        expect(desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "10s")[0] == 75, "`done` while the login still lists")
        server.accept("third")
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "100s")
        expect(status == 0, f"`revoke` exits {status}: {desk.stderr[-300:]} {str(lines[-1:])[-600:]}")
        return "done"
