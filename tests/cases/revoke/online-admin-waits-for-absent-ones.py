"""With an admin running and every store up, nobody can save for well over 30 s after a member's revocation.

Each of three spaces has five admins and the default staleness bound of 5 s. Only one admin is online. A writer revokes
their own laptop. The running admin leaves the change of keys to each absent admin that is ahead of it in the
queue, 19 s for each, and every save waits meanwhile. The queue is in another order in each space. Exits 0 if the files
that are written at `cut off` are saved within 30 s. CONTROL=1: the admin that is online is the one that
last changed the keys.
"""

import time

import rig
from folders import stop
from rig import CONTROL, after
from spaces import create, let_in, machine
from world import World, thread

SPACES = "news", "legal", "photos"


def check() -> str:
    with World(3) as world:
        first, *others = [machine(world, f"desk{n}", "desk", f"admin{n}") for n in range(5)]
        laptop, phone = machine(world, "laptop", "laptop", "ana"), machine(world, "phone", "phone", "ana")
        for space in SPACES:
            create(first, space)
        first.start()
        for space in SPACES:
            for admin in others:
                let_in(first, admin, space, "--admin")
            let_in(first, laptop, space)
            let_in(laptop, phone, space, "--mine")
        for one in [thread(first.do, "store", "check", first.root / space, "--staleness", "5s") for space in SPACES]:
            one.join()
        time.sleep(25)
        if not CONTROL:
            stop(first)
            others[0].start()
        phone.start()
        time.sleep(12)

        phone.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        began = world.now()
        for space in SPACES:
            (phone.root / space / "story.txt").write_text("a story")
        rig.wait_until(lambda: after(0.5) and all(line["queued"] == 0 for line in phone.do("status")), 150, "the saves")
        figure = f"the last save took {world.now() - began:.0f} s from `cut off`"
        rig.expect(world.now() - began < 30, figure)
        return figure


rig.bar(check)
