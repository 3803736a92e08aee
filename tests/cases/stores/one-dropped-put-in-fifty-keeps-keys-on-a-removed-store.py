"""A running device whose link drops one put in fifty never moves its keys off a removed store, and is shut out for good.

One home is destroyed and another is removed. The laptop then runs for a minute in a space at rest, and saves as usual.
A move of its pickup takes over fifty puts, and ends at the first that gets no answer. Each new try needs more puts than
the last. `sync` exits 0 all the same, and nothing names the removed store. So the removed store is wiped.
This is what shuts devices out in the `change-stores` replay, whose stores drop one put in a hundred.

Right: the laptop moves its keys, and goes on saving.
CONTROL=1 drops no put.
"""

import os
import time
from typing import Any

import rig
from folders import found, join, put, settle, stop, tree
from rig import CONTROL
from world import Connection, Store, World

EVERY = int(os.environ.get("EVERY", 50))


def drop_puts(who: str, homes: list[Store]) -> list[float]:
    """Hangs up on every so many of a device's puts to these stores. The list gets the time of each of its puts."""
    puts: list[float] = []
    plain = Connection.serve

    def serve(self: Connection, store: Store, asked: float, method: str, *rest: Any) -> None:
        if (self.who, method) == (who, "PUT") and store in homes:
            puts.append(asked)
            if len(puts) % EVERY == 0 and not CONTROL:
                return self.transport.abort()
        plain(self, store, asked, method, *rest)

    Connection.serve = serve  # type: ignore[method-assign]
    return puts


@rig.bar
def check() -> str:
    with World(5) as world:
        dead, old = world.stores[:2]
        desk = found(world, "desk", world.stores[:3])
        put(desk, "story.txt", b"the story")
        admins, laptop = [join(world, desk, name, ["--admin"]) for name in ("ben", "cat")], join(world, desk, "laptop")
        settle(desk, *admins, laptop)
        for store in world.stores[3:]:
            desk.do("store", "add", desk.folder, store.url, "--staleness", "0s")
        dead.fail("reset")
        desk.do("store", "destroyed", desk.folder, dead.url)
        desk.do("store", "remove", desk.folder, old.url)
        settle(desk, *admins)

        puts = drop_puts("laptop", world.stores[2:])
        laptop.start()
        time.sleep(int(os.environ.get("RUN_S", 60)))
        put(laptop, "first.txt", b"first")
        status, lines, text = laptop.attempt("sync", timeout=30)
        rig.expect(status == 0 and old.url not in str(lines[0]["warnings"]), f"`sync` exits {status}, and says {lines} {text!r}")
        said, sent = (lines[0]["state"], lines[0]["warnings"]), len(puts)
        stop(laptop)

        desk.do("sync")
        rig.expect("first.txt" in tree(desk), "setting up: the laptop's save does not arrive")
        desk.do("store", "destroyed", desk.folder, old.url)
        old.fail("reset")
        put(laptop, "second.txt", b"second")
        status, _, text = laptop.attempt("sync", timeout=30)
        rig.expect(status == 0, f"after {sent} puts the laptop said {said}, and is now shut out: `sync` exits {status}: {text[:100]!r}")
        return f"it goes on saving, after {sent} puts"
