"""A `lender on` that never finished, and was taken back with `lender off`, later holds up every revocation for good.

`lender on` at a second admin gives up, as the first lender is down just then. Its user runs `lender off`, which
says that the device does not lend, and `status` lists only the first lender. But the device stays appointed.
Once two home stores have been replaced, one after the other, the real lender waits for that device to put back
its record of loans, which it has no key to do. `store remove` and `revoke` never finish, with everything running.

Right: with a lender, all devices and all stores up, both commands finish.
CONTROL=1: the second `lender on` finishes, and is taken back in the same way.
"""

import os

import rig
from folders import put
from rig import CONTROL, after
from vaults import await_vaulted, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(5) as world:
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        laptop = join(world, ana, "laptop", "--names-only")
        put(ana, "archive", os.urandom(1_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        if CONTROL:
            lend(world, ben)
            rig.wait_until(lambda: after(1) and len(ben.do("status")[0]["lenders"]) == 2, 60, "setting up: two lenders")
        else:
            ana.kill()
            ben.attempt("lender", "on", ben.folder, "--kit-file", world.root / "kit", timeout=20)
            ana.start()
        ana.do("sync")
        lenders = ben.do("lender", "off", ben.folder, timeout=120)[0]["lenders"]
        rig.expect(len(lenders) == 1, f"setting up: the lenders are {lenders}")
        removals = []
        for store in world.homes[:2]:
            removals.append(ana.attempt("store", "remove", ana.folder, store.url, timeout=60)[0])
            for device in (ana, ben, laptop):
                device.attempt("sync", timeout=10)
        laptop.kill()
        status, lines, text = ana.attempt("revoke", "laptop", "--since", "now", timeout=120)
        waits = [it["waiting_for"] for it in ana.attempt("status")[1][0]["revocations"]]
        rig.expect(
            status == 0 and removals == [0, 0],
            f"`store remove` exits {removals}; after 120 s `revoke` exits {status}, and waits for {waits}",
        )
    return "the stores were removed, and the revocation is done"
