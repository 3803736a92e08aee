"""A store's disk fails to mount. Ana's first `sync` after a reboot finds the place empty and refills it, marker and all, but tells nobody.

Ben then revokes a laptop. He finds the marker, takes the mount point for the store, and says `done`, while the disk has all that the laptop's keys name.
The reboot is a new boot id, in a mount namespace of her commands.

Right: `done` waits, or live keys read nothing once the disk is back (B6, RV3). CONTROL=1 leaves the reboot out.
"""

import uuid

import rig
from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import Device, World


def reboot(device: Device) -> None:
    boot = device.root / "boot_id"
    boot.write_text(f"{uuid.uuid4()}\n")
    rebooted = ["unshare", "--mount", "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
    device.command = lambda *args: device.spawn([*rebooted, rig.program("cranny"), "--home", device.home, "--json", *args])


@bar
def check() -> str:
    rig.need_root()
    with World(3) as world:
        store, ana, thief = world.stores[2], found(world, "ana", world.stores), Device(world, "thief")
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        put(ben, "sources.txt", b"the names")
        settle(ben, laptop, ana)
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")

        disk = store.disk()
        store.heal({})
        if not CONTROL:
            reboot(ana)
        synced = ana.attempt("sync")[0]
        status, lines, _ = ben.attempt("revoke", "laptop", "--since", "now", timeout=45)
        store.heal(disk)

        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"`sync` exits {synced}; `revoke` exits {status} and says {states(lines)}; with the disk back, live keys read {documents} documents"
        expect("done" not in states(lines) or not documents, figure)
        return figure
