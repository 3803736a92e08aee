"""A revoked laptop is to join again on its folder, and is given an invite that has been cancelled. `join` fails, but has already
forgotten the folder. `travel` then says that there is nothing to remove and exits 0, with every document still on the disk.

Right: `travel` removes the folder, or lists it as STILL ON THIS DEVICE. CONTROL=1 leaves out the failed `join`.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "sources.txt", b"who told us")
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        ana.do("revoke", "laptop", "--since", "now")
        assert laptop.attempt("sync")[0] == rig.REVOKED
        if not CONTROL:
            code = ana.do("invite", ana.folder)[0]["invite"]
            ana.do("invite", ana.folder, "--cancel", ana.do("invite", ana.folder, "--list")[0]["id"])
            assert laptop.attempt("join", code, laptop.folder, timeout=10)[0] == 1
        status, lines, text = laptop.attempt("travel")
        is_there = (laptop.folder / "sources.txt").exists()
        rig.expect(status or not is_there, f"`travel` exits 0, and sources.txt is on the laptop: {lines} {text!r}")
        return f"`travel` exits {status}"
