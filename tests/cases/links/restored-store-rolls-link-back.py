"""After one store is restored from a backup, links on it show old text, and a deleted file, for good.

Two files are shared. The store is backed up. One file is then edited and the other deleted, and the links follow.
The store is restored. Both links give the old bytes again, with the keeper running, and `check --repair` finds
nothing to do about it. Only a further edit or `share` would mend the first, and nothing says that one is due.

Right: once the store has been swept and repaired, neither link gives what was taken out.
CONTROL=1: the store goes out and comes back with its own disk.
"""

import time

import rig
from folders import opened, put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 0)
        old = b"with the source's name"
        put(ana, "edited.txt", old)
        put(ana, "deleted.txt", old)
        shares = {name: ana.do("share", "--follow", ana.folder / name)[0] for name in ("edited.txt", "deleted.txt")}
        store = next(store for store in world.stores if store.url in shares["edited.txt"]["credentials_for"])
        backup = store.disk()
        put(ana, "edited.txt", b"with the name taken out")
        (ana.folder / "deleted.txt").unlink()
        ana.do("sync")

        def stale() -> list[str]:
            return [name for name, shared in shares.items() if opened(world, shared["link"]) == old]

        rig.wait_until(lambda: not stale(), 30, "setting up: the links do not follow")
        store.fail("reset")
        ana.attempt("check", ana.folder, timeout=5)
        store.heal(None if CONTROL else backup)
        time.sleep(30)
        status, lines, _ = ana.attempt("check", ana.folder, "--repair")
        ana.do("sync")
        time.sleep(10)
        warnings = ana.do("status")[0]["warnings"]
        rig.expect(not stale(), f"after `check --repair` (exit {status}), the links to {stale()} give the old text; warnings: {warnings}")
    return "the links show the files as they are"
