"""A file that a rule names while it is being fetched is not placed.

CONTROL=1 writes the rule first.
"""

import os
import time

from rig import CONTROL, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        rules = ben.folder / ".crannyignore"
        rules.write_text("*.wav\n" if CONTROL else "")
        world.bytes_per_s["ben"] = 100_000
        (ana.folder / "source.wav").write_bytes(os.urandom(900_000))
        if not CONTROL:
            wait_until(lambda: any(it.who == "ben" and it.size > 800_000 for it in world.requests), 30, "ben's download begins")
        rules.write_text("*.wav\n")
        time.sleep(2)
        ben.do("sync")
        expect(not (ben.folder / "source.wav").exists(), "the file was placed after the rule")
        return "the file stayed out"
