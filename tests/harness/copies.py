"""What a `World`'s stores still hold: copies of documents, and a way in for the kit."""

import random
import time
from collections.abc import Callable

from folders import found, join, put, settle, tree
from rig import CONTROL, Line, expect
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


def recover_after_a_restore(first_command: Callable[[Device, Device, Store], list[Line]]) -> str:
    """A sole store goes back to before a revocation. Ana, its admin, or Ben runs one command, and she saves. The kit must then get every file."""
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        ben, laptop = join(world, ana, "ben"), join(world, ana, "laptop", options=["--names-only"])
        put(ana, "before.txt", b"in the backup")
        settle(ana, ben, laptop)
        backup = store.disk()
        keep_signposts(world, ana.do("revoke", "laptop", "--since", "now"))
        put(ana, "between.txt", b"after the backup")
        settle(ana, ben)
        store.heal(None if CONTROL else backup)
        keep_signposts(world, first_command(ana, ben, store))
        put(ana, "after.txt", b"after the restore")
        keep_signposts(world, ana.do("sync") + ana.do("sync"))
        status, files, _ = try_kit(world, "spare", 60)
        figure = f"`recover` exits {status}, and the folder has {sorted(files)}"
        expect(files == tree(ana), figure)
        return figure
