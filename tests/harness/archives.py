"""Destroying a space's archive, as a thief with live keys can."""

from collections import Counter

from rig import expect
from world import Device, World


def new_pages(world: World, since: float, sleeper: Device) -> set[str]:
    """The names of the pages that were put from that moment on. A device that slept through it reads them.

    They are told from other records by that reading: a blob takes one store's word, and all else a quorum's.
    """
    began = world.now()
    sleeper.do("sync")
    new = {it.name for it in world.requests if it.method == "PUT" and since < it.at < began}
    reads = Counter(it.name for it in world.requests if it.who == sleeper.name and it.at > began and it.status == 200)
    pages = {name for name in new if reads[name] == 1}
    expect(pages, "the sleeper has read no new page")
    return pages


def destroy(world: World, pages: set[str]) -> None:
    for store in world.stores:
        store.heal({name: state for name, state in store.disk().items() if name not in pages})
