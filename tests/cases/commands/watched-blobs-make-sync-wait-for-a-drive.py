"""An admin is killed in a move on the only store for content only, which may be 30 s stale. It finishes the revocation, and goes on
watching the blobs that it was deleting. Then it saves a note with that store up, and another with it out.

Right: neither `sync` waits for that store. CONTROL=1 kills nothing.
"""

from folders import found, join, put
from killed_mover import kept_copies, kill_with_a_film_in_escrow
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        drive, ana = world.stores[1], found(world, "ana", world.stores[:1])
        dee = join(world, ana, "dee", [], ["--names-only"])
        ana.do("store", "add", ana.folder, drive.url, "--content-only", "--staleness", "30s", timeout=180)
        kill_with_a_film_in_escrow(ana, dee, drive)
        ana.do("revoke", "dee", "--since", "now", timeout=240)
        exits = []
        for note in ("up", "out"):
            drive.fault = "refuse" if note == "out" else None
            put(ana, note, b"a note")
            exits.append(ana.attempt("sync", timeout=29)[0])
        figure = f"`sync` exits {exits[0]} with the store up, and {exits[1]} with it out"
        expect(exits == [0, 0], figure)
        expect(CONTROL or kept_copies(ana), "the watch has ended")
        return figure
