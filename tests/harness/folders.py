"""One folder in a `World`: setting it up, and reading it."""

from collections.abc import Sequence

from rig import Word, after, present, wait_until
from world import Device, Store, World


def found(world: World, name: str, stores: Sequence[Store], *options: Word) -> Device:
    """A device with a new space, and no `cranny run`."""
    device = Device(world, name)
    device.do("init", name, "--member", f"owner-of-{name}")
    urls = [word for store in stores for word in ("--store", store.url)]
    world.kit = device.do("create", device.folder, *urls, "--staleness", "0s", *options)[0]["recovery_kit"]
    return device


def stop(device: Device) -> None:
    daemon, device.daemon = present(device.daemon), None
    daemon.terminate()
    daemon.wait(30)


def join(world: World, sponsor: Device, name: str, invite: Sequence[str] = (), options: Sequence[str] = ()) -> Device:
    """A device that has joined, and is not running."""
    device, was_running = world.device(name), sponsor.running()
    code = sponsor.do("invite", sponsor.folder, *invite)[0]["invite"]
    if not was_running:
        sponsor.start()
    device.do("join", code, device.folder, *options)
    if not was_running:
        stop(sponsor)
    return device


def put(device: Device, path: str, data: bytes) -> None:
    file = device.folder / path
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(data)


def tree(device: Device) -> dict[str, bytes]:
    files = (file for file in sorted(device.folder.rglob("*")) if file.is_file())
    return {path: file.read_bytes() for file in files if not (path := str(file.relative_to(device.folder))).startswith(".cranny")}


def opened(world: World, link: str) -> bytes | None:
    """What an outsider gets with `cranny open`, or None if it fails."""
    outsider = world.devices.get("outsider") or Device(world, "outsider")
    file = outsider.root / "opened"
    file.unlink(missing_ok=True)
    return file.read_bytes() if outsider.attempt("open", link, file, timeout=30)[0] == 0 else None


def settle(*devices: Device) -> None:
    for device in devices * 2:
        device.do("sync")


def outlive_history(admin: Device, other: Device) -> None:
    """Waits until a space with a short history period has freed all that is superseded by now."""
    for text in (b"first", b"second"):
        put(admin, "clock", text)
        settle(admin, other)
    other.do("compact", other.folder)
    wait_until(
        lambda: after(3) and admin.do("compact", admin.folder) and len(admin.do("history", admin.folder / "clock")) == 1,
        90,
        "setting up: the old versions are not freed",
    )
    settle(admin, other)


def texts(device: Device) -> dict[str, str]:
    return {name: (device.folder / name).read_text() for name in device.names()}


def use_program(device: Device, path: str) -> None:
    device.command = lambda *args: device.spawn([path, "--home", device.home, "--json", *args])
