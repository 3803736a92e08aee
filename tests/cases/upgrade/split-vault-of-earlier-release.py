"""Two `lender on` at once made two vaults under the last release, so each lender could serve only its own part.

Right: after the upgrade, whichever lenders `status` lists, any one of them serves every file.
CONTROL=1: the second command starts when the first has ended.
"""

import os

import rig
from folders import put, use_program
from releases import old_device
from rig import CONTROL, after
from vaults import fetches, has_vaulted, lend
from world import Device, World, thread

BLOB = 1_048_614  # the size on a store of each of the file's two blobs


@rig.bar
def check() -> str:
    with World(3) as world:
        world.degrade(0.04, 0, False)
        ana, ben, *readers = (old_device(world, rig.release(2), name) for name in ("ana", "ben", "cy", "dee"))
        stores = [f"--store={store.url}" for store in world.stores]
        world.kit = ana.do("create", ana.folder, *stores, "--staleness", "0s")[0]["recovery_kit"]
        ana.start()
        for device in ben, *readers:
            invite = ana.do("invite", ana.folder, *["--admin"] * (device is ben))[0]["invite"]
            device.do("join", invite, device.folder, "--names-only", timeout=120)
            device.start()

        def restart(device: Device, program: str) -> None:
            device.kill()
            use_program(device, program)
            device.start()
            device.do("sync")

        commands = []
        for device in readers:
            restart(device, rig.program("cranny"))
        for device in (ana, ben):
            restart(device, rig.release(2))
        for device in (ana, ben):
            commands.append(thread(lend, world, device))
            if CONTROL:
                commands[-1].join()
        for command in commands:
            command.join()
        data = os.urandom(2_000_000)
        put(ana, "archive", data)
        ana.do("sync")
        common = set(list(dict.fromkeys(it.name for it in world.requests if it.size == BLOB))[:2])  # the save's own puts

        def is_vaulted() -> bool:
            return ana.do("status")[0]["vaulted_bytes"] >= 2_000_000 and not any(common & set(it.disk()) for it in world.stores)

        rig.prepare(lambda: after(1) and is_vaulted(), "the files are not vaulted")
        for device in (ana, ben):
            device.kill()
        # Now and then the release puts a blob in both vaults. The place in the vault that stays open stays on record.
        twice = BLOB * (max(sum(it.size == BLOB for it in store.disk().values()) for store in world.stores) - 2)
        for device in (ana, ben):
            restart(device, rig.program("cranny"))
        rig.wait_until(lambda: after(10) and not ana.do("status")[0]["vault_is_emptying"], 90, "a vault is never emptied")
        rig.wait_until(lambda: has_vaulted(world, ana, 2_000_000, slack=twice), 180, "the files are not vaulted")
        for down, reader in zip((ana, ben), readers):
            reader.do("sync")
            if all(name.endswith(down.name) for name in reader.do("status")[0]["lenders"]):
                continue
            down.kill()
            rig.expect(fetches(reader, "archive", data), f"with only {down.name} down, an older file does not arrive")
            down.start()
            down.do("sync")
    return "any listed lender serves the older files"
