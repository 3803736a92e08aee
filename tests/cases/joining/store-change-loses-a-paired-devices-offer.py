"""While her paired laptop is off, Ana creates a second space at her desk, and moves the first to another store. The offer of the second
lies on the old store, and is never put again. The laptop's `run` follows the move, and looks only on the new one. Nothing says so.

Right: the later space follows. CONTROL=1 moves the first space before the second is made.
"""

import time

import rig
from rig import CONTROL
from spaces import machine, pair
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        old, new = (store.url for store in world.stores)
        desk, laptop = (machine(world, name, name, "ana") for name in ("desk", "laptop"))
        desk.do("create", desk.root / "first", "--store", old, "--staleness", "0s")
        pair(desk, laptop)

        def make_another() -> None:
            desk.do("create", desk.root / "later", "--store", new, "--staleness", "0s")
            (desk.root / "later/story.txt").write_text("a story")
            desk.do("sync")

        def move() -> None:
            desk.do("store", "add", desk.root / "first", new, "--staleness", "0s")
            desk.do("store", "remove", desk.root / "first", old)

        for step in (move, make_another) if CONTROL else (make_another, move):
            step()
        desk.start()
        laptop.start()
        time.sleep(25)
        for _ in range(5):
            desk.do("sync")
            status, _, _ = laptop.attempt("sync", timeout=15)
        rig.expect((laptop.root / "later/story.txt").exists(), f"the space has not come after five rounds; `sync` exits {status}")
        return "the later space follows"
