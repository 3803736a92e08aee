"""`travel` refuses over an earlier entry of its device only while that may still have keys.

A member that is no admin travels and comes back, twice, and cannot open its earlier entries' tickets. Then it drops the
space with `travel --offline`, and comes back without being revoked. Exits 0 if the first journeys pass with no warning,
and the last removes nothing until the entry that it names is revoked. CONTROL=1 never travels offline.
"""

import re

import rig
from folders import found, join, put, tree
from rig import CONTROL, present
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ana.start()
        ben = join(world, ana, "ben")
        for options in ([], [], [] if CONTROL else ["--offline"]):
            ben.do("sync")
            status, _, text = ben.attempt("travel", *options)
            rig.expect(status == 0 and bool(text) == bool(options), f"travel {options} exits {status}: {text}")
            ben.do("join", ana.do("invite", ana.folder)[0]["invite"], ben.folder)
        if not CONTROL:
            status, _, text = ben.attempt("travel")
            rig.expect(status == 1 and tree(ben) == {"story.txt": b"a story"}, f"with keys left in the stores, travel exits {status}")
            ana.do("revoke", present(re.search(r"`cranny revoke (\w+)`", text))[1], "--since", "now")
        ben.do("travel")
        return "only the entry with keys held a journey up"


rig.bar(check)
