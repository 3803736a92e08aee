"""Beside `run`, a device with a passphrase forgets its only space, and at once recovers it.

Right: `run` goes on syncing. CONTROL=1 waits between the two commands.
"""

import time

import rig
from rig import CONTROL, Rig


@rig.bar
def check() -> str:
    with Rig() as site:
        ana = site.found("ana")
        ben = site.join(ana, "ben")
        ben.env["CRANNY_NEW_PASSPHRASE"] = ben.env["CRANNY_PASSPHRASE"] = "correct horse battery staple"
        ben.do("passphrase")
        ana.start()
        ben.start()
        ana.write("old.txt", b"old")
        rig.wait_until(lambda: "old.txt" in ben.tree(), 60, "setting up")
        kit = site.root / "kit"
        kit.write_text(ana.kit)
        ben.do("forget", ben.folder)
        if CONTROL:
            time.sleep(10)
        ben.do("recover", "--kit-file", kit, ben.folder)
        time.sleep(5)
        ana.write("new.txt", b"new")
        rig.wait_until(lambda: "new.txt" in ben.tree(), 40, "a file saved after the recovery")
        return "`run` goes on"
