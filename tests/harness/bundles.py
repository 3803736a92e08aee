"""Small files and their bundles, in a `World`."""

import os

from folders import put
from world import Connection, Device, World

FILES = 520  # an admin bundles from 500 on
BLOB = range(4096, 4200)  # the stored size of a small file


def save_notes(device: Device) -> dict[str, bytes]:
    """Saves enough small files for a bundle, each by itself."""
    files = {f"note{number}": os.urandom(600) for number in range(FILES)}
    for name, data in files.items():
        put(device, name, data)
        device.do("sync")
    return files


def sleep_in_the_move(world: World, name: str) -> list[float]:
    """Suspends a device as it puts a small blob. No request is lost."""
    slept: list[float]
    slept, arrive = [], Connection.arrive

    def watch(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        if self.who == name and method == "PUT" and len(body) in BLOB and not slept:
            slept.append(world.now())
            world.devices[name].freeze()
        return arrive(self, method, target, headers, body)

    Connection.arrive = watch
    return slept


def small_blobs(world: World) -> int:
    return sum(state.size in BLOB for state in world.stores[0].disk().values())
