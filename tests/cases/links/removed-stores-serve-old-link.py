"""A `--redundant` link goes back to an old version, and shows a deleted file, after two of its stores are removed.

`store remove` says that the store "holds none of the space's documents now", but leaves the link's copy
there, and keepers stop renewing that copy. `open` believes the first two stores that answer. So the link
gives the text from before the edit for good, even once the file is deleted.

Right: 30 s after an edit the link gives the edit, or says that it has ended.
CONTROL=1: no store is removed.
"""

import time

import rig
from folders import opened, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(6) as world:
        ana = world.found("ana", 0)
        old, new = b"with the source's name", b"with the name taken out"
        put(ana, "report.txt", old)
        shared = ana.do("share", "--follow", ana.folder / "report.txt", "--redundant")[0]
        link, urls = shared["link"], shared["credentials_for"]
        rig.expect(len(urls) == 3, "setting up: the link is not on three stores")
        for url in [] if CONTROL else urls[:2]:
            ana.do("store", "remove", ana.folder, url, timeout=120)
        put(ana, "report.txt", new)
        ana.do("sync")
        time.sleep(35)
        world.degrade(0.02, 0, False)
        edited = [opened(world, link) for _ in range(25)].count(old)
        (ana.folder / "report.txt").unlink()
        ana.do("sync")
        time.sleep(10)
        deleted = [opened(world, link) for _ in range(25)].count(old)
        rig.expect(
            not edited and not deleted,
            f"the link gave the old text {edited} times of 25 from 35 s after the edit, and {deleted} of 25 after the deletion",
        )
    return "the link never goes back to the old text"
