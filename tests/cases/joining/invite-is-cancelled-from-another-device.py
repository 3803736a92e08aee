"""Unused invites are listed on every device, and an admin can end them or finish a revocation without them.

Right: a cancelled invite lets nobody in. An admin's word holds on every device, also after the archive is written anew, and another member's does not.
"""

import rig
from folders import found, join, settle
from world import Device, World


def listed(device: Device) -> set[str]:
    return {line["id"] for line in device.do("invite", device.folder, "--list")}


def state(device: Device) -> str:
    device.do("sync")
    return str(next(line["state"] for line in device.do("devices", device.folder) if line["device"].endswith("laptop")))


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        laptop, colleague = join(world, desk, "laptop", ["--admin"]), join(world, desk, "colleague")
        settle(desk, laptop)
        first, second, third = (laptop.do("invite", laptop.folder)[0] for _ in range(3))
        rig.expect(listed(desk) == {first["id"], second["id"], third["id"]}, "the desk does not list the laptop's invites")

        rig.expect(colleague.attempt("invite", colleague.folder, "--cancel", first["id"])[0] == 1, "a member cancels an admin's invite")
        desk.do("invite", desk.folder, "--cancel", first["id"])
        laptop.do("sync")
        late = world.device("late")
        status, _, text = late.attempt("join", first["invite"], late.folder)
        rig.expect(status == 1 and "cancelled" in text, f"`join` exits {status}: {text}")

        status, _, text = desk.attempt("revoke", "laptop", "--since", "now", "--without", second["id"], timeout=30)
        rig.expect(status == 75 and third["id"] in text and second["id"] not in text, f"`revoke` exits {status}: {text}")
        rig.expect(state(colleague) == "cut-off", "the colleague does not wait")
        desk.do("invite", desk.folder, "--cancel", third["id"])
        desk.do("revoke", "laptop")
        desk.do("compact", desk.folder)
        deputy = join(world, desk, "deputy", ["--admin"])
        rig.expect([state(colleague), state(deputy)] == ["revoked", "revoked"], "the others still wait")
        rig.expect(not listed(deputy), "an invite is still listed")
        return "an admin's word ends the wait everywhere"
