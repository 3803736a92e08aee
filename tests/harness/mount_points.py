"""A store whose disk fails to mount twice."""

from folders import found, join, put, settle
from rig import CONTROL, expect
from spaces import states
from world import Device, World

TAG_BYTES = 21


def revoke_after_a_tag_is_erased(revoker: str) -> str:
    """Ana refills and tags the mount point. When that is next up, a thief erases the tags that others know, and an admin revokes him."""
    with World(3) as world:
        store, ana, thief = world.stores[2], found(world, "ana", world.stores), Device(world, "thief")
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        settle(ana, ben)
        disk = store.disk()
        store.heal({})
        ana.do("sync")
        beneath = store.disk()
        store.heal(disk)
        put(laptop, "sources.txt", b"the names")
        settle(laptop, ana, ben)
        ben.do("check", ben.folder, "--repair")
        told = {it.name for it in world.requests if it.who == "ben" and it.name in beneath and beneath[it.name].size == TAG_BYTES}
        expect(told, "setting up: Ben knows of no tag")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        disk = store.disk()
        store.heal({name: it for name, it in beneath.items() if CONTROL or name not in told})
        status, lines, _ = {"ana": ana, "ben": ben}[revoker].revoke(laptop, timeout=60)
        store.heal(disk)
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"`revoke` exits {status} and says {states(lines)}; with the disk back, live keys read {documents} documents"
        expect("done" not in states(lines) or not documents, figure)
        return figure
