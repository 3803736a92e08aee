"""An `unshare` meets an outage, and says that `sync` will finish it. The laptop's database is then damaged, and it joins again on
its folder. The request is dropped without a word, though the device file has a note of it. `sync` exits 0, and the link still opens.

Right: `join` says that the `unshare` must be repeated, as `forget --force` does. CONTROL=1 runs that first.
"""

import os

import rig
from folders import found, join, opened, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        put(ana, "story.txt", b"a story")
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        link = laptop.do("share", laptop.folder / "story.txt")[0]["link"]
        store.retry_after = lambda who, method, name, body: method != "GET"
        _, _, text = laptop.attempt("unshare", laptop.folder / "story.txt", timeout=4)
        assert "request is kept" in text, text
        store.retry_after = lambda who, method, name, body: 0
        for database in (laptop.home / "spaces").glob("*.db"):
            database.write_bytes(os.urandom(database.stat().st_size))
        said = laptop.attempt("forget", laptop.folder, "--force")[2] if CONTROL else ""
        ana.start()
        said += laptop.attempt("join", ana.do("invite", ana.folder)[0]["invite"], laptop.folder)[2]
        status, _, text = laptop.attempt("sync")
        is_told = any(word in said + text for word in ("unshare", "link"))
        rig.expect(is_told or not opened(world, link), f"`sync` exits {status}, nothing is said, and the link opens")
        return "the user is told, or the link has ended"
