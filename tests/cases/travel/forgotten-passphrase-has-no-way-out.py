"""`passphrase` says "If you forget it, join your spaces again", but `join` and `init` both need the passphrase.

No command starts the device anew, and neither a message nor a page says to remove the home directory.
Exits 0 if the device gets back in, or is told to remove its home. CONTROL=1: the passphrase is remembered.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop = world.join(desktop, "laptop")
        laptop.env["CRANNY_NEW_PASSPHRASE"] = "five random words go here"
        laptop.do("passphrase")
        laptop.env["CRANNY_PASSPHRASE"] = laptop.env.pop("CRANNY_NEW_PASSPHRASE") if CONTROL else "the best guess"
        invite, said = desktop.field("invite", "invite", desktop.folder), ""
        desktop.start()
        for command in (("init", "laptop", "--member", "owner-of-laptop"), ("join", invite, laptop.folder), ("sync",)):
            status, _ = laptop.attempt(*command)
            said += laptop.stderr
        figure = f"after init and join, sync exits {status}; they said: {sorted(set(said.splitlines()))}"
        rig.expect(status == 0 or str(laptop.home) in said, figure)
        return figure


rig.bar(check)
