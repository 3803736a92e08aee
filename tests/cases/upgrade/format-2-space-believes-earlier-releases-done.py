"""A space that 0.2.0 founded stays in format 2. Its devices run 0.3.0, which records a film's interrupted upload as empty,
moves past those blobs, and calls a revocation done. Ana (the admin) and Ben then update, and take the changelog's three steps.

Right: no updated device says `done` while the laptop's live keys fetch anything. CONTROL=1 changes nothing.
"""

import os

import rig
from folders import found, join, put, stop
from world import Device, World

MB = 1_000_000


def everyone_runs(program: str) -> None:
    Device.command = lambda self, *args: self.spawn([program, "--home", self.home, "--json", *args])


def shown(device: Device) -> str:
    return next(str(it["state"]) for it in device.do("devices") if it.get("device") == "laptop")


@rig.bar
def check() -> str:
    with World(1) as world:
        everyone_runs(rig.need("cranny-0.2.0"))
        ana, thief, keys = found(world, "ana", world.stores), Device(world, "thief"), world.root / "keys"
        everyone_runs(rig.need("cranny-0.3.0"))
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
        ana.do("revoke", "laptop", "--since", "now", timeout=120)

        everyone_runs(rig.program("cranny"))
        assert thief.crack(laptop.home, "--keys", keys)["gains"], "setting up: the earlier release has left nothing"
        ana.do("sync")
        ben.do("sync")
        ana.do("check", ana.folder)
        again = ana.attempt("revoke", "laptop", "--since", "now")[0]
        after, gains = {shown(ana), shown(ben)}, thief.crack(laptop.home, "--keys", keys)["gains"]
        figure = f"After the changelog's steps they show {after}, `revoke` exits {again}, and the live keys gain {gains}"
        rig.expect("revoked" not in after or not gains, figure)
    return figure
