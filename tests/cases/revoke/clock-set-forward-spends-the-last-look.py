"""Ana revokes a laptop, and her clock is then set forward an hour. Old puts land. She revokes a phone that had those keys too.

Right: that `done` comes only after they are gone. CONTROL=1 leaves the clock alone.
"""

import glob
import os
import time

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        for name in ("laptop", "phone"):
            rig.join(ana, name)
        before = rig.store.objects()
        ana.write("photo", os.urandom(300_000))
        ana.do("sync")
        old = {name: value for name, value in rig.store.objects().items() if name not in before and len(value) > 250_000}
        expect(old, "setting up: no blob")
        ana.do("revoke", "laptop", "--since", "now")
        expect(not old.keys() & rig.store.objects().keys(), "setting up: the blob has not moved")
        if not CONTROL:
            ana.env |= {
                "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                "FAKETIME": "+1h",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
        ana.start()
        time.sleep(15)
        ana.stop()
        for name, value in old.items():
            rig.store.states[name].append((time.monotonic(), value))
        time.sleep(1)
        lines = ana.do("revoke", "phone", "--since", "now")
        left = old.keys() & rig.store.objects().keys()
        figure = f"at {lines[-1]} the store serves {len(left)} old blobs"
        expect(not left, figure)
        return figure
