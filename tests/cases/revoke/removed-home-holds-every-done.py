"""A home store that was removed, emptied and switched off holds up the `done` of every later revocation.

Every device had synced since the removal. Only `store destroyed` ends the wait.

Right: the removal leaves nothing there that a revocation needs to delete. CONTROL=1 keeps the store running.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        old, new = world.stores[0], world.stores[3]
        desk = found(world, "desk", world.stores[:3])
        put(desk, "story.txt", b"the story")
        laptop = join(world, desk, "laptop")
        desk.do("store", "add", desk.folder, new.url, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, old.url)
        settle(desk, laptop)
        if not CONTROL:
            old.fail("reset")
        said = states(desk.attempt("revoke", "laptop", "--since", "now", timeout=40)[1])[-1]
        rig.expect(said == "done", f"revoke says {said}")
        return "done"
