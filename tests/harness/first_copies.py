"""A vaulted photo whose first copy an admin that is no lender is about to delete."""

import math
import os
from typing import NamedTuple

from copies import LARGE, blobs
from folders import put
from vaults import await_vaulted, fetches, join, lend
from world import Device, State, Store, World

MARKER_BYTES = 294  # the smallest padded record


class Scene(NamedTuple):
    lender: Device
    admin: Device
    store: Store  # the only one that has the photo
    photo: bytes
    first_copy: set[str]
    backup: dict[str, State]  # from before the vaulting
    began: float


def set_up(world: World) -> Scene:
    """A second store is for content only."""
    store, has_drive = world.stores[-1], len(world.stores) > 1
    ana = world.device("ana")
    world.kit = ana.do("create", ana.folder, "--store", world.stores[0].url, "--staleness", "0s")[0]["recovery_kit"]
    ana.start()
    if has_drive:
        ana.do("store", "add", ana.folder, store.url, "--content-only", "--staleness", "0s")
    ben = join(world, ana, "ben", "--names-only", role=["--admin"])
    join(world, ana, "laptop", "--names-only").kill()
    archive, photo = os.urandom(54_000_000 if has_drive else 6_000_000), os.urandom(17 << 20 if has_drive else 2 * LARGE)
    put(ana, "archive", archive)
    ana.do("sync")
    lend(world, ana, "10s")
    await_vaulted(world, ana, len(archive))
    # So small a share of the vault keeps its first copy until the next move.
    vaulted, before = ana.do("status")[0]["vaulted_bytes"], blobs(store)
    put(ana, "photo.jpg", photo)
    ana.do("sync")
    first_copy, backup = blobs(store) - before, store.disk()
    await_vaulted(world, ana, vaulted + len(photo) // 2)
    ana.do("evict", ana.folder)
    return Scene(ana, ben, store, photo, first_copy, backup, world.now())


def go_back(world: World, scene: Scene) -> None:
    """Restores the store, in its own thread. A home gets back the records that the lender has put or read, but no marker."""
    store, known = scene.store, {}
    if store is world.stores[0]:
        read = {it.name for it in world.requests if it.who == "ana" and it.method == "GET" and it.at > scene.began}
        known = {name: it for name, it in store.states.items() if it[-1].size < LARGE and (it[-1].put_by == "ana" or name in read)}
        known = {name: it for name, it in known.items() if it[-1].put_by == "ana" or it[-1].size > MARKER_BYTES}
    store.states = {name: [state._replace(since=-math.inf)] for name, state in scene.backup.items()} | known


def survives(scene: Scene) -> bool:
    ana, ben = scene.lender, scene.admin
    ben.attempt("sync", timeout=40)
    ana.reconnect()
    ben.attempt("store", "restored", ben.folder, scene.store.url, timeout=40)
    return fetches(ana, "photo.jpg", scene.photo) or fetches(ana, "photo.jpg", scene.photo)
