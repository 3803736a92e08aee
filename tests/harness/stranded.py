"""A queued file whose content a copy of its laptop has let compaction delete, and that its user then changes."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import rig
from faults import fill
from folders import put
from rig import CONTROL
from twins import copy_of, has_said
from vaults import fetches
from world import World

# So much of the file does not compress.
NOISE = 200_000


def change_queued_file(change: Callable[[Path], Path], tail: bytes = b"") -> str:
    """`change` gives the file's new path. For a while after it, the stores have no room for the whole file."""
    with World(3) as world:
        ana = world.found("ana", 0, "--history", "1s")
        old, _ = world.join(ana, "old"), world.join(ana, "cy")
        put(old, "first", b"first")
        rig.wait_until(lambda: has_said(world, old, "saved", "first"), 60, "setting up")
        time.sleep(4)
        new, path = copy_of(world, old), old.folder / "report"

        def has_uploaded() -> bool:
            return any(it.who == "old" and it.size > NOISE for it in world.requests)

        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int(
                (who, method) == ("old", "PUT") and len(body) < NOISE and has_uploaded()
            )
        put(old, "report", os.urandom(NOISE) + tail)
        rig.wait_until(has_uploaded, 60, "no upload")
        time.sleep(2)
        old.kill()
        put(new, "letter", b"from the new laptop")
        new.do("sync")
        rig.expect(ana.do("compact", ana.folder)[0]["bytes_freed"] > NOISE, "setting up: nothing is freed")
        ana.do("role", ana.folder, "cy", "read-only")
        time.sleep(8)

        if not CONTROL:
            path = change(path)
        time.sleep(3)
        for store in world.stores:
            store.retry_after = lambda *_: 0
            fill(store, NOISE)
        old.start()

        def is_called_saved() -> bool:
            return any(has_said(world, old, "saved", name) for name in ("report", path.name))

        with contextlib.suppress(rig.Short):
            rig.wait_until(is_called_saved, 20, "a word")
        rig.expect(not is_called_saved(), "`run` calls it saved, and no store has taken its content")
        for store in world.stores:
            del store.apply
        time.sleep(10)
        if old.attempt("sync")[0] == 0:
            rig.expect(fetches(ana, path.name, path.read_bytes()), "`sync` exits 0, and no store has the file's content")
    return "nothing is called saved without its content"
