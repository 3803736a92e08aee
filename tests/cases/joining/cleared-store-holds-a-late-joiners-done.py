"""`store remove` says that no revocation waits for the store and that it can be switched off. A later revocation waits for it for good.

An invite from before the removal is used after it, while the old store still runs. Then every device syncs, an admin last, and the store is switched off.

Right: the joiner's revocation is `done` (docs/guide/stores.md, Commands). CONTROL=1 makes the invite after the removal.
"""

import rig
from folders import found, put, settle, stop
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        old, new = world.stores[0], world.stores[3]
        desk, laptop = found(world, "desk", world.stores[:3]), world.device("laptop")
        put(desk, "story.txt", b"the story")
        invite = desk.do("invite", desk.folder)[0]["invite"]
        desk.do("store", "add", desk.folder, new.url, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, old.url)
        settle(desk)
        if CONTROL:
            invite = desk.do("invite", desk.folder)[0]["invite"]
        desk.start()
        laptop.do("join", invite, laptop.folder)
        stop(desk)
        settle(laptop, desk)
        settle(laptop, desk)
        old.fail("reset")
        said = states(desk.attempt("revoke", "laptop", "--since", "now", timeout=40)[1])[-1]
        rig.expect(said == "done", f"revoke says {said}")
        return "done"
