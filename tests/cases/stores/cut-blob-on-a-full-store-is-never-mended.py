"""The only store has cut one blob of a film short, and has no room for another blob. Ana still has the film. No proxy is in the way.

Right: Ben's `get` says that the film is lost, or else cut short on its way, which looks the same.
Ana's `check --repair` mends the blob in its place, and the film arrives.
CONTROL=1 leaves the store room, for a trial which shows that no store has a good copy.
"""

import os

from copies import blobs
from faults import fill
from folders import found, join, put, tree
from rig import CONTROL, bar, expect, present
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        ben = join(world, ana, "ben", [], ["--names-only"])
        put(ana, "film", film := os.urandom(3_000_000))
        ana.do("sync")
        disk, name = store.disk(), min(blobs(store))
        store.heal(disk | {name: disk[name]._replace(value=present(disk[name].value)[:-5000])})
        if not CONTROL:
            fill(store, room=300_000)

        said = ben.attempt("get", ben.folder / "film", timeout=30)[2]
        repaired = ana.attempt("check", ana.folder, "--repair", timeout=30)[0]
        ben.attempt("sync", timeout=30)
        ben.attempt("get", ben.folder / "film", timeout=30)
        expect(tree(ben) == {"film": film}, f"`check --repair` exits {repaired}, and the film does not arrive. `get` says: {said}")
        expect(("no store" if CONTROL else "lost, or cut short on its way") in said, f"`get` says: {said}")
        return "the damage is named, and mended"
