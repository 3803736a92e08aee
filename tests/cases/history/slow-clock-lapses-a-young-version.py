"""Ben's clock is two months behind when he overwrites a file. Then the store's blobs are away for a moment, as while its disk is being
copied back, and Ana runs `check`. It takes the earlier version for one that is past the history period, by Ben's date, and unlists it for good.
The blobs come back. That version was replaced seconds ago and is whole, but Ana's `history` omits it and `restore` says that it is not kept.

Right: no single clock shortens the history period. CONTROL=1 has Ben's clock right.
"""

import os

import rig
from folders import found, join, put, settle, tree
from world import World


@rig.bar
def check() -> str:
    rig.need("faketime")
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "story", story := os.urandom(100_000))
        settle(ana, ben)
        version = ana.do("history", ana.folder / "story")[0]["version"]

        slow = ["faketime", "-m", "--exclude-monotonic", "-f", "+0d" if rig.CONTROL else "-60d"]
        ben.env["NO_FAKE_STAT"] = "1"
        ben.command = lambda *args: ben.spawn([*slow, rig.program("cranny"), "--home", ben.home, "--json", *args])
        put(ben, "story", b"a slip")
        settle(ben, ana)

        store = world.stores[0]
        away = {name: state for name, state in store.disk().items() if state.size > 50_000}
        store.heal({name: state for name, state in store.disk().items() if name not in away})
        checked = ana.attempt("check", ana.folder)[0]
        store.heal(store.disk() | away)

        ana.attempt("check", ana.folder, "--repair")
        listed = len(ana.do("history", ana.folder / "story"))
        status, _, text = ana.attempt("restore", ana.folder / "story", "--version", version)
        figure = (
            f"`check` exits {checked} with the blob away; then `history` lists {listed} of 2, and `restore` exits {status} {text[-120:]}"
        )
        rig.expect(tree(ana)["story"] == story, figure)
        return figure
