"""A `--redundant` link no longer opens once two of its three stores are removed and switched off, though its third is in use.

`store remove` names no link, and says that each can be switched off. The holder's `open` needs two answers, and exits 75 for ever.

Right: a link "ends once all its stores are removed", or `store remove` names it. CONTROL=1: the removed stores stay on.
"""

import rig
from folders import found, opened, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(5) as world:
        ana = found(world, "ana", world.stores[:3])
        put(ana, "story.txt", b"A story.")
        link, said = ana.do("share", ana.folder / "story.txt", "--redundant")[0]["link"], ""
        for old, new in zip(world.stores[:2], world.stores[3:], strict=True):
            ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
            status, _, text = ana.attempt("store", "remove", ana.folder, old.url)
            expect(status == 0, f"setting up: {text}")
            said += text
            ana.do("sync")
            if not CONTROL:
                old.fail("reset")
        got = opened(world, link)
        figure = f"the link gives {got!r}; `store remove` named it: {'story.txt' in said}"
        expect(got or "story.txt" in said, figure)
        return figure
