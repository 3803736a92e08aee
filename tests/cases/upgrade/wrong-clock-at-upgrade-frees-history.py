"""A wrong clock on the first run after an upgrade frees the whole history.

A database of format 1 has no record of the device's clock, and the new program takes its first reading on trust. If
that is 60 days ahead, versions that are seconds old are past the 30 days, and `compact` deletes them for good. Only the
commands see the wrong date, through the `faketime` program. Exits 0 if the three versions are still listed.
CONTROL=1 makes the space with the present program.
"""

import os
import shutil

import rig
from folders import put, use_program
from rig import CONTROL
from world import Device, World


def check() -> str:
    rig.need("faketime")
    rig.expect(shutil.which("faketime"), "put faketime on PATH first")
    with World(3) as world:
        ana = Device(world, "ana")
        use_program(ana, rig.program("cranny") if CONTROL else rig.release(1))
        ana.do("init", "ana")
        ana.do("create", ana.folder, *(word for store in world.stores for word in ("--store", store.url)), "--staleness", "0s")
        for _ in range(3):
            put(ana, "draft.bin", os.urandom(200_000))
            ana.do("sync")
        ahead = ["faketime", "-m", "--exclude-monotonic", "-f", "+60d", rig.program("cranny")]
        ana.env["NO_FAKE_STAT"] = "1"
        ana.command = lambda *args: ana.spawn([*ahead, "--home", ana.home, "--json", *args])
        ana.do("sync")
        compacted = ana.attempt("compact", ana.folder)[1]
        use_program(ana, rig.program("cranny"))
        kept = len(ana.do("history", ana.folder / "draft.bin"))
        figure = f"compact says {compacted}; {kept} of 3 versions are left"
        rig.expect(kept == 3, figure)
        return figure


rig.bar(check)
