"""In a space of over 150 devices the members are updated first, as the manual says. Their relays put volumes and mirrors of the news,
which an admin on the release of format 4 has never heard of. That admin then revokes a device.

Right: after its `done` the live keys gain nothing. CONTROL=1 updates the admin too.
"""

import time

import rig
from crowds import fill
from folders import found, join, put, stop, use_program
from releases import everyone_on, install
from world import Device, World


@rig.bar
def check() -> str:
    old = rig.release(4)
    with World(6) as world:
        with everyone_on(old):
            ana = found(world, "ana", world.stores)
            ana.start()
            ben, cai, stolen = (join(world, ana, name) for name in ("ben", "cai", "stolen"))
            fill(world, ana)
            stop(ana)
            stolen.do("sync")
        use_program(ana, rig.program("cranny") if rig.CONTROL else old)
        install(ben, cai)
        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(stolen.home, "--keys-only", "--save-keys", keys)

        ben.start()
        cai.start()
        for number in range(40):
            put(ben, f"source-{number}.txt", f"the name of source {number}".encode())
            ben.do("sync")
            time.sleep(1)
        time.sleep(45)  # a relay puts its open volume once a minute
        stop(ben)
        stop(cai)

        ana.do("revoke", "stolen", "--since", "now", timeout=180)
        report = thief.crack(stolen.home, "--keys", keys)
        figure = f"after `done` the live keys gain {report['gains']}, with {report['titles']} titles"
        rig.expect(not report["gains"], figure)
    return figure
