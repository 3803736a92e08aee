"""A revocation on a sole store, whose mover is killed as it deletes a photo's old copy."""

import threading
from collections.abc import Callable

from copies import blobs, save_photos
from folders import found, join, tree
from rig import expect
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
