"""Stopping a device at a chosen request in a `World`, and what must hold afterwards."""

import threading
from collections.abc import Callable

import rig
from folders import join, tree
from world import Device, World


def freeze_at(device: Device, is_due: Callable[[str, str, bytes], bool], nth: int = 1) -> threading.Event:
    """Freezes a device at the `nth` request whose method, name and body are due. The store carries that out."""
    frozen, count = threading.Event(), 0

    def watch(who: str, method: str, name: str, body: bytes) -> int:
        nonlocal count
        if who == device.name and not frozen.is_set() and is_due(method, name, body) and (count := count + 1) == nth:
            device.freeze()
            frozen.set()
        return 0

    for store in device.world.stores:
        store.retry_after = watch
    return frozen


def bring_back(device: Device, restarts: bool) -> None:
    """Wakes a frozen device, or kills it and starts it again."""
    if restarts:
        device.kill()
        device.start()
    else:
        device.thaw()


def join_keeper(world: World, admin: Device, name: str, after: str) -> Device:
    keeper, kit = world.device(name), world.root / "kit"
    kit.write_text(world.kit)
    invite = admin.do("invite", admin.folder, "--admin")[0]["invite"]
    keeper.do("keeper", invite, keeper.folder, "--kit-file", kit, "--after", after, timeout=180)
    keeper.start()
    return keeper


class Stolen:
    """A device that is in step, and the live keys that its thief has taken."""

    def __init__(self, device: Device) -> None:
        world = device.world
        device.do("sync")
        self.device, self.thief, self.keys = device, Device(world, f"thief-of-{device.name}"), world.root / f"{device.name}.keys"
        haul = self.thief.crack(device.home, "--keys-only", "--save-keys", self.keys)
        rig.expect(haul.get("gains"), f"setting up: {device.name}'s keys open nothing before its revocation: {haul}")

    def is_done(self, admin: Device, timeout: float) -> bool:
        """Revokes it. After a `done`, its keys must fetch nothing but grants that a revoked admin had put by then.

        The cracker follows their keys, which must lead to nothing.
        """
        if admin.revoke(self.device, timeout)[0] != 0:
            return False
        world = admin.world
        done_at = world.claims[self.device.name, "done"]
        excused = {it["victim"] for it in list(world.events) if it["kind"] == "revoke"}
        haul = self.thief.crack(self.device.home, "--keys", self.keys)
        rig.expect("gains" in haul, f"setting up: `crack` fails: {haul}")
        gained = f"after `done` {self.device.name}'s keys gain {haul['gains_by_kind']}"
        rig.expect(haul["gains_by_kind"].keys() <= {"grant"} and not haul["unanswered"], gained)
        for name in haul["grants_gained"] if haul["gains"] else []:
            puts = [it for it in list(world.requests) if (it.method, it.name) == ("PUT", name)]
            rig.expect(puts and all(it.who in excused - {admin.name} and it.at < done_at for it in puts), gained)
        return True

    def expect_done(self, admin: Device) -> None:
        if not self.is_done(admin, 240):
            raise rig.Short(f"{self.device.name} is never done: {admin.attempt('status')[1][0]['revocations']}")


def expect_files(admin: Device, files: dict[str, bytes]) -> None:
    """A new device must get all these files from the stores."""
    fresh = join(admin.world, admin, "fresh")
    fresh.attempt("sync", timeout=180)
    found = tree(fresh)
    lost = [path for path, data in files.items() if found.get(path) != data]
    rig.expect(not lost, f"a new device lacks {len(lost)} of {len(files)} files, such as {lost[:3]}")
