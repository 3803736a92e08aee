"""After `done`, the thief of a laptop answers an invite that it had made, and is sent the joiner's files.

Right: the join fails or waits, and the thief gets nothing. CONTROL=1: the thief puts nothing back.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from theft import Theft
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        laptop = join(world, desk, "laptop", ["--admin"])
        settle(desk, laptop)
        code = laptop.do("invite", laptop.folder)[0]["invite"]
        laptop.do("sync")
        theft = Theft(world, laptop)
        desk.do("revoke", "laptop", "--since", "now", timeout=120)
        if not CONTROL:
            theft.put_back()
            laptop.start()
        source = world.device("source")
        put(source, "names.txt", b"who told us")
        if source.attempt("join", code, source.folder, "--yes", timeout=10 if CONTROL else 120)[0] == 0:
            source.attempt("sync")
        laptop.attempt("sync")
        rig.expect("names.txt" not in tree(laptop), "the thief has the joiner's file")
        return "the thief gets nothing"
