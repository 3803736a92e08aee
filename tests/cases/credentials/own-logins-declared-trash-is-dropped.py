"""`store login URL?undelete=yes` drops the option without a word, and no revocation waits for that login.

The option declares a trash that this login can reach and no probe can see. The command swaps the typed URL for the space's
before it probes, and then advises adding the very option that it was given.

Right: the option is refused, or `done` waits for the login (docs/guide/stores.md). CONTROL=1 has the admin declare the trash.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        desk, laptop = pair(rig, [server.url()], login("shared"))
        laptop.env = login("laptop")
        status, _ = laptop.attempt("store", "login", server.url() + "?undelete=yes", "--yes")
        if status != 0 and "undelete" in laptop.stderr:
            return "the option is refused"
        expect(status == 0, f"set-up: `store login` exits {status}: {laptop.stderr[-200:]!r}")
        if CONTROL:
            desk.do("store", "add", desk.folder, server.url() + "?undelete=yes")
        rig.settle(laptop, desk)
        expect(not is_done(desk, "45s"), "`done`, though the laptop's own login was declared to undelete")
        return "`done` waits for the laptop's own login"
