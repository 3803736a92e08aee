"""Lenders in a `World`."""

import os
import time
from collections.abc import Sequence

import rig
from folders import put
from rig import Word
from world import Device, World


def stored(world: World) -> int:
    return max(sum(state.size for state in store.disk().values()) for store in world.stores)


def lend(world: World, device: Device, after: str = "1s") -> None:
    kit = world.root / "kit"
    kit.write_text(world.kit)
    device.do("lender", "on", device.folder, "--kit-file", kit, "--after", after, timeout=180)


def has_vaulted(world: World, lender: Device, size: int, slack: int = 0) -> bool:
    """Whether `size` bytes are in the vault, and their common copies are gone."""
    time.sleep(1)
    return bool(lender.do("status")[0]["vaulted_bytes"] >= size and stored(world) < 1.5 * size + slack)


def await_vaulted(world: World, lender: Device, size: int, slack: int = 0) -> None:
    """A step of the set-up. After a fault, give `has_vaulted` a limit."""
    rig.prepare(lambda: has_vaulted(world, lender, size, slack), "the files are not vaulted")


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


def two_lenders(world: World) -> tuple[Device, Device, Device]:
    """The lenders `ana` and `ben`, with the files `archive` and `other` in their vault, and `laptop`, which has neither."""
    ana = world.found("ana", 0)
    ben, laptop = join(world, ana, "ben", "--names-only", role=["--admin"]), join(world, ana, "laptop", "--names-only")
    for name in ("archive", "other"):
        put(ana, name, os.urandom(1_000_000))
        ana.do("sync")
    lend(world, ana)
    await_vaulted(world, ana, 2_000_000)
    lend(world, ben)
    time.sleep(30)  # until the keys are at rest
    laptop.do("sync")
    return ana, ben, laptop


def borrow(world: World, laptop: Device) -> set[str]:
    """Has `laptop` fetch `archive` and go off. Returns the names that it has learned."""
    laptop.do("get", laptop.folder / "archive")
    time.sleep(3)  # until its receipt has taken the place of its ask
    laptop.kill()
    return {it.name for it in world.requests if (it.who, it.method, it.status) == (laptop.name, "GET", 200) and it.size > 200_000}


def expect_recalled(world: World, admin: Device, known: set[str], must_end: bool = True) -> None:
    """Revokes `laptop`. Once that has `moved`, no store may have any of these names."""
    status, _, text = admin.attempt("revoke", "laptop", "--since", "now", "--until", "moved", timeout=120 if must_end else 40)
    served = {name for store in world.stores for name in store.disk()} & known
    rig.expect(status != 0 or not served, f"`moved` is said while the stores serve {len(served)} of the laptop's blobs")
    rig.expect(status == 0 or not must_end, f"`moved` is never said: {text[-200:]}")
