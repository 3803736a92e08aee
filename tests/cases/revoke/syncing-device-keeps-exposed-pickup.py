"""A device that only ever runs `sync` keeps the pickup whose names a revoked sibling knows.

Long after `done`, and after the phone has synced, the laptop's thief spoils all that its old keys can name. That locks the phone out.
A copy of those shares would likewise open the phone's disk, if the same thief took that later.

Right: the phone moves its pickup at its next `sync`. CONTROL=1 leaves out the vandal.
"""

from hosted import crack, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as server:
        desk, laptop = pair(rig, [f"{server}/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        phone = rig.device("phone")
        phone.env = ENV
        invite = laptop.field("invite", "invite", laptop.folder, "--mine")
        desk.start()
        laptop.start()
        phone.do("join", invite, phone.folder)
        laptop.stop()
        desk.stop()
        rig.settle(desk, phone)
        crack(laptop.home, "--save-keys", rig.root / "keys")
        desk.do("revoke", "laptop", "--since", "now")
        phone.do("sync")
        if not CONTROL:
            damage = crack(laptop.home, "--keys", rig.root / "keys", "--vandal")["damage"]
            expect(damage, "set-up: the thief spoils nothing")
        status, _ = phone.attempt("sync", "--timeout", "30s")
        expect(status == 0, f"the phone's `sync` exits {status}: {phone.stderr[-200:]}")
        return "the phone still syncs"
