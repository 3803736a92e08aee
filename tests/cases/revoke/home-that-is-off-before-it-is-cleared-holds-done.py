"""A removed home store is switched off before one device has synced, and holds up that device's `done`.

The store still has its share, which it might have needed. Only `store destroyed` ends the wait.

Right: `done` comes. Until then the answer must name that command, and it must work. CONTROL=1 keeps the store running.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import World
from write_offs import revoke_or_write_off


@rig.bar
def check() -> str:
    with World(4) as world:
        old, new = world.stores[0], world.stores[3]
        desk = found(world, "desk", world.stores[:3])
        put(desk, "story.txt", b"the story")
        laptop = join(world, desk, "laptop")
        desk.do("store", "add", desk.folder, new.url, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, old.url)
        settle(desk)
        if not CONTROL:
            old.fail("reset")
        rig.expect(revoke_or_write_off(desk, laptop, old, "done"), "`done` needs `store destroyed`")
        return "done"
