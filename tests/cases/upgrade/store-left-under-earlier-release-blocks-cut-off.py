"""A device that left a removed store under the last release cannot be cut off once that store is off, although it has upgraded since.

Every device syncs with this program, and then the admin, as docs/guide/stores.md asks before a removed store is switched off.

Right: nothing waits for the store after that. CONTROL=1 updates both before the removal.
"""

from folders import settle, stop, use_program
from releases import install
from rig import CONTROL, bar, expect, release
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        ana, laptop, leaves = Device(world, "ana"), Device(world, "laptop"), world.stores[0]
        for device in ana, laptop:
            use_program(device, release(2))
            device.do("init", device.name, "--member", f"owner-of-{device.name}")
        ana.do("create", ana.folder, *(f"--store={store.url}" for store in world.stores), "--staleness", "0s")
        invite = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        laptop.do("join", invite, laptop.folder)
        stop(ana)
        if CONTROL:
            install(ana, laptop)
        ana.do("store", "remove", ana.folder, leaves.url, timeout=120)
        settle(laptop, ana)
        install(ana, laptop)
        settle(laptop, ana)
        leaves.fail("reset")
        state = ana.attempt("revoke", laptop.name, "--since", "now", timeout=45)[1][-1].get("state")
        figure = f"`revoke` ends at {state}"
        expect(state == "done", figure)
        return figure
