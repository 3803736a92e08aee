"""What a `World`'s stores still hold: copies of documents, and a way in for the kit."""

import random
import time

from folders import put, tree
from rig import Line
from world import Device, Store, World

LARGE = 100_000  # no record of a small space is this large


def save_photos(device: Device, count: int, prefix: str = "photo") -> dict[str, bytes]:
    """Saves files that become one blob each."""
    files = {f"{prefix}-{number}.jpg": random.randbytes(2 * LARGE) for number in range(count)}
    for path, data in files.items():
        put(device, path, data)
        device.do("sync")
    return files


def blobs(store: Store) -> set[str]:
    return {name for name, state in store.disk().items() if state.size > LARGE}


def await_refill(store: Store, count: int, limit: float) -> int:
    """How many blobs a store holds once that is `count`, or else after `limit` seconds."""
    deadline = time.monotonic() + limit
    while len(blobs(store)) < count and time.monotonic() < deadline:
        time.sleep(0.5)
    return len(blobs(store))


def try_kit(world: World, name: str, timeout: float = 20) -> tuple[int, dict[str, bytes], str]:
    """Recovers on a new computer. Returns the exit status, the files that arrive, and what it says."""
    device = world.device(name)
    (device.root / "kit").write_text(world.kit)
    status, _, text = device.attempt("recover", "--kit-file", device.root / "kit", device.folder, timeout=timeout)
    return status, tree(device), text


def keep_signposts(world: World, lines: list[Line]) -> None:
    """Keeps with the kit each signpost that a command has printed."""
    world.kit += "".join(f"\n{line['signpost']}" for line in lines if "signpost" in line)


def read_by_kit(world: World, name: str) -> list[str]:
    """The names that the kit reads on a new computer, in order."""
    device = world.device(name)
    (device.root / "kit").write_text(world.kit)
    device.do("recover", "--check", "--kit-file", device.root / "kit")
    return list(dict.fromkeys(it.name for it in world.requests if (it.who, it.status) == (name, 200)))
