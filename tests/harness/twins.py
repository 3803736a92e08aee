"""A laptop that sleeps, with unsaved work, while a copy of its disk goes on."""

import contextlib
import os
import shutil
import threading
import time
from collections.abc import Callable

import rig
from folders import put
from rig import present
from world import Device, World


def copy_of(world: World, old: Device) -> Device:
    """A new machine with a copy of `old`'s disk. It has written nothing yet."""
    disk, new = old.backup("copy"), Device(world, "new")
    shutil.rmtree(new.root)
    shutil.copytree(disk, new.root)
    old.freeze()
    hidden = old.folder.rename(old.root / "hidden")
    new.do("attach", new.folder, "--from", old.folder)
    hidden.rename(old.folder)
    old.thaw()
    return new


def has_said(world: World, device: Device, event: str, path: str | None = None) -> bool:
    return any((it.get("dev"), it.get("event")) == (device.name, event) and it["path"] in (None, path) for it in world.events)


def sleep_beside_copy(world: World, old: Device, work: Callable[[], object]) -> Device:
    """`old` loses its network, its user does `work`, and its lid is closed. Returns the copy, which has saved a file."""
    old.disconnect()
    disk, new = old.backup("copy"), Device(world, "new")
    shutil.rmtree(new.root)
    shutil.copytree(disk, new.root)
    time.sleep(6)  # until its leases have run out
    work()
    time.sleep(2)
    old.freeze()
    hidden = old.folder.rename(old.root / "hidden")
    new.do("attach", new.folder, "--from", old.folder)
    hidden.rename(old.folder)
    put(new, "letter", b"from the new laptop\n")
    new.do("sync")
    return new


def add_news(device: Device) -> None:
    """Saves enough that a slow link takes some seconds over it."""
    for _ in range(3000):
        put(device, f"archive/{os.urandom(60).hex()}", b"")
    device.do("sync")


def saves_on_waking(world: World, old: Device, path: str) -> bool:
    """Opens the lid, on a slow link. Says whether it calls `path` saved before it stops."""
    world.bytes_per_s[old.name] = 60_000
    old.reconnect()
    old.thaw()

    with contextlib.suppress(rig.Short):
        rig.wait_until(lambda: has_said(world, old, "saved", path) or has_said(world, old, "stopped", path), 40, "the old laptop")
    return has_said(world, old, "saved", path)


class Image:
    """An image of `old`'s running machine, which saves a file. Its puts reach the stores only when it is told.

    It has the original's boot and lock file, so it cannot tell that it is a copy. No device may be running.
    """

    def __init__(self, world: World, old: Device) -> None:
        self.world, self.old, self.has_landed = world, old, threading.Event()
        before, new = [store.disk() for store in world.stores], copy_of(world, old)
        (new.home / "lock").unlink()
        os.link(old.home / "lock", new.home / "lock")
        put(new, "letter", b"from the image\n")
        new.do("sync")
        self.puts = [{name: present(it.value) for name, it in store.disk().items() if it.put_by == new.name} for store in world.stores]
        for store, disk in zip(world.stores, before):
            store.heal(disk)

    def land(self) -> None:
        for store, puts in zip(self.world.stores, self.puts):
            for name, body in puts.items():
                store.apply("new", "PUT", name, body)
        self.has_landed.set()

    def land_just_after_the_original(self) -> None:
        """Has them land 1.5 s after the original has begun to put under the same names."""
        timers: list[object] = []

        def watch(who: str, method: str, name: str, _: bytes) -> int:
            if (who, method) == (self.old.name, "PUT") and name in self.puts[0] and not timers:
                timers.append(self.world.loop.call_later(1.5, self.land))
            return 0

        self.world.stores[0].retry_after = watch
