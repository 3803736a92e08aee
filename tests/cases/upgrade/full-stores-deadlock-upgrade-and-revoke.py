"""A revocation on full stores, in a space that is yet to be upgraded, stops `compact` and so all saving for good.

A space of the first release has filled its stores, of which 3 MB are garbage. The admin installs this release, whose
upgrade waits for room, and revokes a laptop. `compact` now refuses until the keys have changed, and that needs the
room which only `compact` can make.

Right: "`compact` works during a revocation", so it frees the 3 MB, and the upgrade and the revocation finish.
CONTROL=1 revokes nobody before `compact`.
"""

import os
import time

import rig
from faults import fill
from folders import put, settle, stop, use_program
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben = Device(world, "ana"), Device(world, "ben")
        for device in ana, ben:
            use_program(device, rig.release(1))
            device.do("init", device.name, "--member", device.name)
        stores = [word for store in world.stores for word in ("--store", store.url)]
        ana.do("create", ana.folder, *stores, "--staleness", "0s", "--history", "1s")
        invite = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        ben.do("join", invite, ben.folder)
        stop(ana)
        put(ana, "recording", os.urandom(3_000_000))
        settle(ana, ben)
        (ana.folder / "recording").unlink()
        settle(ana, ben)
        ben.do("compact", ben.folder)
        time.sleep(4)
        for store in world.stores:
            fill(store)
        use_program(ana, rig.program("cranny"))
        rig.expect(ana.attempt("sync", timeout=10)[0] == rig.NOT_FINISHED, "setting up: the stores are not full")
        if not CONTROL:
            ana.do("revoke", "ben", "--since", "now", "--until", "cut-off")
        compacted, _, text = ana.attempt("compact", ana.folder, timeout=25)
        put(ana, "later.txt", b"fits again")
        saved = ana.attempt("sync", timeout=35)[0]
        figure = f"`compact` exits {compacted}, and `sync` then {saved}: {text[:100]}"
        rig.expect(saved == 0, figure)
        return figure
