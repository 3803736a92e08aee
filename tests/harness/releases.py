"""Spaces of earlier formats, with the programs that made them still at work."""

from collections.abc import Iterator
from contextlib import contextmanager

from folders import put, stop, use_program
from rig import need, program
from world import Device, World

FORMAT = 5
STOPPED = "needs-a-newer-version"


def last_release() -> str:
    return need("cranny-0.2.0")


@contextmanager
def everyone_on(old: str) -> Iterator[None]:
    """Within it, each device runs the program `old`, unless it was given one of its own."""
    updated = Device.command
    Device.command = lambda self, *args: self.spawn([old, "--home", self.home, "--json", *args])
    try:
        yield
    finally:
        Device.command = updated


def old_device(world: World, old: str, name: str) -> Device:
    device = Device(world, name)
    use_program(device, old)
    device.do("init", name, "--member", f"owner-of-{name}")
    return device


def old_space(world: World, old: str, *names: str, staleness: str = "0s") -> list[Device]:
    """The founder and the writers of a space with one file, all on the program `old`."""
    founder, *others = devices = [old_device(world, old, name) for name in names]
    stores = [f"--store={store.url}" for store in world.stores]
    world.kit = founder.do("create", founder.folder, *stores, "--staleness", staleness)[0]["recovery_kit"]
    put(founder, "draft.txt", b"first words")
    invites = [founder.do("invite", founder.folder)[0]["invite"] for _ in others]
    founder.do("sync")
    founder.start()
    for device, invite in zip(others, invites, strict=True):
        device.do("join", invite, device.folder)
    founder.do("sync")
    stop(founder)
    return devices


def install(*devices: Device) -> None:
    """Gives devices the program under test."""
    for device in devices:
        use_program(device, program("cranny"))


def format_on(device: Device) -> int:
    return int(device.do("status")[0]["format"])


def saves(device: Device, path: str, timeout: float = 8) -> bool:
    """Writes a file that holds its own name, and says whether `sync` or `status` then calls it saved."""
    put(device, path, path.encode())
    if device.attempt("sync", timeout=timeout)[0] == 0:
        return True
    return any(line.get("queued") == 0 for line in device.attempt("status", timeout=timeout)[1])
