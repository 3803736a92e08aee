"""Revocations beside a store whose disk fails to mount."""

import shutil

from folders import found, join, put, settle
from releases import install, last_release, old_space
from rig import CONTROL, expect
from spaces import states
from world import Device, World

TAG_BYTES = 21


def revoke_after_a_tag_is_erased(revoker: str, is_ben_late: bool = False) -> str:
    """Ana refills and tags the mount point. When that is next up, a thief erases the tags that others know, and an admin revokes him.

    Against Ana he knows every tag that Ben asks for. Against Ben he has an admin's laptop, and knows those that it asks for.
    """
    with World(3) as world:
        store, ana, thief = world.stores[2], found(world, "ana", world.stores), Device(world, "thief")
        early = [] if is_ben_late else [join(world, ana, "ben", ["--admin"])]
        laptop = join(world, ana, "laptop", ["--admin"] if revoker == "ben" else [])
        settle(ana, *early)
        disk = store.disk()
        store.heal({})
        ana.do("sync")
        beneath = store.disk()
        store.heal(disk)
        ben = early[0] if early else join(world, ana, "ben", ["--admin"])
        knower = laptop if revoker == "ben" else ben
        put(laptop, "sources.txt", b"the names")
        settle(laptop, ana, ben)
        ben.do("check", ben.folder, "--repair")
        if knower is laptop:
            laptop.do("check", laptop.folder, "--repair")
        told = {it.name for it in world.requests if it.who == knower.name and it.name in beneath and beneath[it.name].size == TAG_BYTES}
        expect(told, f"setting up: {knower.name} knows of no tag")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        disk = store.disk()
        store.heal({name: it for name, it in beneath.items() if CONTROL or name not in told})
        status, lines, _ = {"ana": ana, "ben": ben}[revoker].revoke(laptop, timeout=60)
        store.heal(disk)
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"`revoke` exits {status} and says {states(lines)}; with the disk back, live keys read {documents} documents"
        expect("done" not in states(lines) or not documents, figure)
        return figure


def revoke_beside_an_unmarked_store(until: str) -> str:
    """A store is removed by release 0.2.0. The laptop deletes its share from the empty mount point, and is then revoked."""
    with World(2) as world:
        old, thief = world.stores[1], Device(world, "thief")
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        install(laptop)
        settle(ana, laptop)
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        old.heal(None if CONTROL else {})
        install(ana)
        settle(laptop, ana)
        revoke = ("revoke", laptop.name, "--since", "now", "--until", until)
        status = ana.attempt(*revoke, timeout=40)[0]
        old.heal(None if CONTROL else disk)
        if status:
            ana.do(*revoke, timeout=120)
        is_opened = thief.crack(backup)["pickup_opened"]
        figure = f"`revoke` exits {status}. With the disk back it has ended, and the backup {'opens' if is_opened else 'stays shut'}"
        expect(not is_opened, figure)
        return figure
