"""Release 0.3.0 records a film's interrupted upload as empty, so its move passes those blobs over, and it calls a revocation done.
Ana and Ben then update.

Right: no updated device says `done` while the laptop's live keys fetch anything, and Ana's `sync` makes it true. CONTROL=1 revokes after the update.
"""

import os

import rig
from folders import found, join, put, stop
from world import Device, World

MB = 1_000_000


def shown(device: Device) -> str:
    return next(str(it["state"]) for it in device.do("devices") if it.get("device") == "laptop")


@rig.bar
def check() -> str:
    rig.need("cranny-0.3.0")
    updated = Device.command
    Device.command = lambda self, *args: self.spawn(["cranny-0.3.0", "--home", self.home, "--json", *args])
    with World(1) as world:
        ana, thief, keys = found(world, "ana", world.stores), Device(world, "thief"), world.root / "keys"
        ben, laptop = (join(world, ana, name, [], ["--names-only"]) for name in ("ben", "laptop"))
        ana.do("limit", ana.folder, "--up", "6MB")
        put(ana, "witness.mov", os.urandom(60 * MB))
        ana.start()
        rig.wait_until(
            lambda: rig.after(0.5) and sum(it.size for it in world.stores[0].disk().values()) > 30 * MB, 60, "setting up: no upload"
        )
        stop(ana)
        laptop.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        for number in range(10):
            put(ana, f"clip{number}.mov", os.urandom(20 * MB))
        ana.do("sync", timeout=120)
        if rig.CONTROL:
            Device.command = updated
        ana.do("revoke", "laptop", "--since", "now", timeout=120)

        Device.command = updated
        ben.do("sync")
        before, gains = shown(ben), thief.crack(laptop.home, "--keys", keys)["gains"]
        rig.expect(rig.CONTROL or gains, "setting up: the earlier release has left nothing")
        rig.expect(before != "revoked" or not gains, f"Ben shows {before}, and the live keys gain {gains}")
        ana.do("sync")
        ben.do("sync")
        after, gains = {shown(ana), shown(ben)}, thief.crack(laptop.home, "--keys", keys)["gains"]
        figure = f"Ben shows {before}. After Ana's `sync` they show {after}, and the live keys gain {gains}"
        rig.expect(after == {"revoked"} and not gains, figure)
    return figure
