"""`lender off` on both lenders at once leaves the vault full, with no device that has its key.

The manual's way to turn lending off is "`cranny lender off` on each. The last moves everything out of
the vault". Run on both at about the same time, each sees the other lending, resigns and destroys its
key. Both exit 0. No device can then fetch a vaulted file, and no revocation can finish, without the kit.

Right: once every `lender off` has exited 0, a new device fetches every file, with no kit.
CONTROL=1: the second command starts when the first has ended.
"""

import os

import rig
from folders import put
from rig import CONTROL, after
from vaults import await_vaulted, join, lend
from world import Device, World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        world.degrade(0.04, 0, False)
        ana = world.found("ana", 0)
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        files = {f"file-{number}": os.urandom(400_000) for number in range(5)}
        for name, data in files.items():
            put(ana, name, data)
        ana.do("sync")
        lend(world, ana)
        lend(world, ben)
        await_vaulted(world, ana, 2_000_000)
        rig.wait_until(
            lambda: after(1) and all(len(it.do("status")[0]["lenders"]) == 2 for it in (ana, ben)), 60, "setting up: two lenders"
        )
        exits, commands = {}, []

        def turn_off(device: Device) -> None:
            exits[device.name] = device.attempt("lender", "off", device.folder, timeout=180)[0]

        for device in (ana, ben):
            commands.append(thread(turn_off, device))
            if CONTROL:
                commands[-1].join()
        for command in commands:
            command.join()
        fresh = join(world, ana, "fresh", "--names-only")
        fresh.attempt("follow", fresh.folder, timeout=45)
        fresh.attempt("sync", timeout=30)
        missing = [name for name, data in files.items() if not (fresh.folder / name).exists() or (fresh.folder / name).read_bytes() != data]
        status = ana.attempt("status")[1][0]
        rig.expect(
            not missing,
            f"`lender off` exited {exits}; a new device cannot fetch {len(missing)} of 5 files; lenders {status['lenders']}, "
            f"vaulted_bytes {status['vaulted_bytes']}, state {status['state']}, warnings {status['warnings']}",
        )
    return "every file can be fetched after the lenders are turned off"
