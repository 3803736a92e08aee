"""One of two stores dies during `card new`, and another admin declares it destroyed. The command waits on for it, and then says that
`sync` will finish.

Right: it ends at once and says to make another, which works. CONTROL=1 has three stores, of which a card needs two.
"""

import time

import rig
from folders import found, join, settle
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(3 if CONTROL else 2) as world:
        desk = found(world, "desk", world.stores)
        laptop = join(world, desk, "laptop", ["--admin"])
        settle(desk, laptop)
        began, making = world.now(), laptop.command("--timeout", "120s", "card", "new")
        while making.poll() is None and not any((it.who, it.method) == ("laptop", "PUT") and it.at >= began for it in list(world.requests)):
            time.sleep(0.001)
        world.stores[-1].fail("reset")
        desk.do("store", "destroyed", desk.folder, world.stores[-1].url, "--yes")
        status, _, text = laptop.finish(making)
        expect(status == 0 or "Run `cranny card new` again" in text, f"`card new` exits {status}: {text}")
        desk.do("card", "check", laptop.do("card", "new")[0]["card"])
        return f"it exits {status}, and the next card works"
