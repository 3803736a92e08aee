"""A space moves from an old server to a new one while a laptop is off, so the laptop's keys stay on the old one. That is kept running, as
`store remove` asks, but after a restart its disk is not mounted and it shows an empty folder. The laptop is stolen. `revoke` deletes its
share from that folder, and says `cut off` and `done`. Once the disk is mounted, the stolen disk opens its database.

A store that is still in use holds both states back here.

Right: `revoke` waits, or the disk opens nothing (RV2, B6). CONTROL=1 leaves the disk mounted.
"""

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        old, new = world.stores
        ana = found(world, "ana", [old])
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        put(ana, "sources.txt", b"the names")
        settle(ana, laptop)
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        if not CONTROL:
            old.heal({})
        said = states(ana.revoke(laptop, timeout=30)[1])
        if not CONTROL:
            old.heal(disk)
        report = Device(world, "thief").crack(laptop.home)
        figure = (
            f"`revoke` says {said[-1:]}, and the stolen disk then gives {report['titles']} titles and the keys of {report['epochs']} epochs"
        )
        expect(not ({"cut-off", "done"} & set(said) and report["pickup_opened"]), figure)
        return figure
