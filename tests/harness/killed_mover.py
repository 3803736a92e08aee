"""A revocation on a sole store, whose mover is killed as it deletes a photo's old copy."""

import os
import threading
from collections.abc import Callable

from copies import blobs, save_photos
from folders import found, join, put, tree
from rig import CONTROL, expect, wait_until
from world import Device, Store, World, thread


def set_up(world: World) -> tuple[Device, Device, str]:
    """Returns the admin, the device to revoke, and the name of a photo that only the store has."""
    ana = found(world, "ana", world.stores)
    dee = join(world, ana, "dee")
    save_photos(ana, 1)
    ana.do("evict", ana.folder)
    (name,) = blobs(world.stores[0])
    return ana, dee, name


def kill_at_deletion(ana: Device, dee: Device, store: Store, old: str, then: Callable[[], object]) -> None:
    """Revokes, calls `then` in the store as the deletion of `old` arrives, and kills the mover."""
    arrived = threading.Event()

    def watch(who: str, method: str, name: str, body: bytes) -> int:
        if method == "DELETE" and name == old and not arrived.is_set():
            then()
            arrived.set()
        return 0

    store.retry_after = watch
    revoke = thread(ana.revoke, dee)
    expect(arrived.wait(90), "the move never deletes the old copy")
    ana.kill()
    revoke.join()


def expect_photo(ana: Device, dee: Device) -> str:
    lines = ana.revoke(dee, timeout=90)[1]
    ana.attempt("follow", ana.folder, timeout=30)
    figure = f"`revoke` ends at {lines[-1].get('state')}, and {len(tree(ana))} of 1 photos can be fetched"
    expect(len(tree(ana)) == 1, figure)
    return figure


def kept_copies(device: Device) -> int:
    """How many blobs a device has in escrow."""
    return sum(it.parent.suffix == ".moving" for it in device.home.rglob("*"))


def kill_with_a_film_in_escrow(ana: Device, dee: Device, store: Store) -> None:
    """Ana saves a film on `store` and revokes Dee. She is killed at the move's last deletion of it, unless CONTROL=1."""
    put(ana, "film.mov", os.urandom(20 << 20))
    ana.do("sync", timeout=120)
    left = blobs(store)

    def watch(who: str, method: str, name: str, body: bytes) -> int:
        if method == "DELETE" and name in left:
            left.remove(name)
            if not left:
                ana.freeze()
        return 0

    if not CONTROL:
        store.retry_after = watch
        revoke = thread(ana.revoke, dee)
        wait_until(lambda: ana.frozen, 180, "setting up: the film is not moved")
        ana.kill()
        revoke.join()
        expect(kept_copies(ana), "setting up: nothing is in escrow")
