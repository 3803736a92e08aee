"""Lenders in a `World`."""

import time
from collections.abc import Sequence

import rig
from rig import Word
from world import Device, World


def stored(world: World) -> int:
    return max(sum(state.size for state in store.disk().values()) for store in world.stores)


def lend(world: World, device: Device, after: str = "1s") -> None:
    kit = world.root / "kit"
    kit.write_text(world.kit)
    device.do("lender", "on", device.folder, "--kit-file", kit, "--after", after, timeout=180)


def await_vaulted(world: World, lender: Device, size: int, slack: int = 0) -> None:
    """Waits until `size` bytes are in the vault, and their common copies are gone."""

    def is_vaulted() -> bool:
        time.sleep(1)
        return lender.do("status")[0]["vaulted_bytes"] >= size and stored(world) < 1.5 * size + slack

    rig.wait_until(is_vaulted, 180, "setting up: the files are not vaulted")


def fetches(device: Device, name: str, data: bytes) -> bool:
    file = device.folder / name
    device.attempt("sync", timeout=30)
    device.attempt("get", file, timeout=45)
    return file.exists() and file.read_bytes() == data


def join(world: World, sponsor: Device, name: str, *options: Word, role: Sequence[str] = ()) -> Device:
    device = world.device(name)
    device.do("join", sponsor.do("invite", sponsor.folder, *role)[0]["invite"], device.folder, *options, timeout=120)
    device.start()
    return device
