"""A login that is given before `join`, for the store's URL without the space's options, stays on the disk and counts for nothing.

The space has the store with `?rate=500`. A new device cannot see that, and logs in with the bare URL. It is told that its revocation
will wait for that login, which can list. It joins with no warning, uses the shared one, and tells nobody of its own.

Right: `done` waits for a login on the lost device that Cranny was given (docs/guide/stores.md). CONTROL=1 types the option too.
"""

from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        server.let_list("laptop")
        url, desk, laptop = server.url() + "?rate=500", rig.device("desk"), rig.device("laptop")
        desk.env, laptop.env = login("shared"), login("laptop")
        desk.do("create", desk.folder, "--store", url, "--staleness", "0s")
        status, asked, said = laptop.in_terminal("store", "login", url if CONTROL else server.url(), answer="y")
        expect(status == 0 and "revoking it waits" in " ".join(asked.split()), f"set-up: `store login` exits {status}: {said[-300:]!r}")
        invite = desk.field("invite", "invite", desk.folder)
        desk.start()
        laptop.do("join", invite, laptop.folder)
        desk.stop()
        rig.settle(laptop, desk)
        expect(not is_done(desk, "45s"), f"`done`, yet the laptop's own login lists {server.listed('laptop')} objects")
        return "`done` waits for the laptop's own login"
