"""`store credential --per-device` during a revocation counts as the cancellation of the lost device's own login.

A space is half-way to a login for each device: each has run `store login`, and all the logins can list. The laptop is stolen.
Its revocation waits for the shared login and for its own. The admin finishes the switch and cancels the shared one. `done`
follows, though nobody has cancelled the laptop's login or said so.

Right: `done` waits for `store cancelled` (docs/guide/stores.md). CONTROL=1 finishes the switch before the theft.
"""

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "desk", "laptop") as server:
        server.let_list("shared", "desk", "laptop")
        desk, laptop = pair(rig, [server.url()], login("shared"))
        for device in (desk, laptop):
            device.env = login(device.name)
            device.do("store", "login", server.url())
        desk.write("leads.txt", b"leads")
        rig.settle(desk, laptop)
        switch = ("store", "credential", desk.folder, server.url(), "--per-device")
        if CONTROL:
            desk.do(*switch)
        expect(not is_done(desk, "15s"), "set-up: `done` did not wait")
        if not CONTROL:
            desk.do(*switch)
        server.accept("desk", "laptop")
        expect(not is_done(desk, "40s"), f"`done`, yet the laptop's own login lists {server.listed('laptop')} objects")
        server.accept("desk")
        desk.do("store", "cancelled", desk.folder, server.url(), "laptop")
        expect(is_done(desk, "60s"), f"never `done`: {desk.stderr}")
        return "`done` waits for the laptop's own login"
