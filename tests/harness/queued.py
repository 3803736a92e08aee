"""A save whose content the stores have taken, and whose manifest waits while they lose their disks."""

from collections.abc import Sequence

from folders import put
from rig import expect
from world import Connection, Device, Store

LARGE = 50_000  # no record is this large


def queue_manifest(device: Device, path: str, data: bytes) -> None:
    """Cuts a device's link between a file's content and its manifest, and leaves it cut."""
    blobs, arrive = [], Connection.arrive

    def watch(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        if (self.who, method) == (device.name, "PUT") and len(body) > LARGE:
            blobs.append(target)
        elif (self.who, method) == (device.name, "PUT") and blobs:
            device.disconnect()
        return arrive(self, method, target, headers, body)

    Connection.arrive = watch
    put(device, path, data)
    expect(device.attempt("sync", timeout=8)[0] != 0, "setting up: the manifest is not held up")
    Connection.arrive = arrive


def replace_disks(admin: Device, stores: Sequence[Store]) -> None:
    """Gives the stores empty disks one at a time, and has each refilled."""
    for store in stores:
        store.heal({})
        admin.do("store", "restored", admin.folder, store.url)
        admin.do("check", admin.folder, "--repair")


def copies(stores: Sequence[Store]) -> int:
    return sum(any(state.size > LARGE for state in store.disk().values()) for store in stores)
