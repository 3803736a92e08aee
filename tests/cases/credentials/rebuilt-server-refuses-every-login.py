"""One of three stores is set up anew, with an empty disk and a new token, and no command will take that token.

`store credential` and `store login` both say that it shows nothing of the space, and neither asks whether it was wiped: the old
token counts as able to vouch, though the store refuses it. The `store remove` that they advise never ends.

Right: after a yes at a terminal the store is refilled, as any wiped one is (docs/guide/stores.md). CONTROL=1 leaves the store its disk.
"""

from faults import check_tokens
from folders import found, put
from rig import CONTROL, bar, converse, expect, program
from world import World


@bar
def check() -> str:
    with World(3) as world:
        tokens, store = check_tokens(world), world.stores[2]
        desk = found(world, "desk", world.stores)
        put(desk, "story.txt", b"the story")
        desk.do("sync")
        if not CONTROL:
            store.heal({})
        tokens["s2"] = {"new-token"}
        desk.env["CRANNY_STORE_TOKEN"] = "new-token"
        status, _, said = converse([program("cranny"), "--home", desk.home, "store", "credential", desk.folder, store.url], desk.env, "y")
        expect(status == 0, f"`store credential` exits {status}: {said[-300:]!r}")
        desk.do("check", desk.folder, "--repair")
        return "taken, and refilled"
