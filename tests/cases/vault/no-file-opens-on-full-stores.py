"""While the stores are full, `get` fetches no saved file, though every store serves it. Nor does a followed file come out of a vault.

`get` must first save that the device holds the file, and a loan needs an ask and a ledger entry. None has any room set aside.

Right: a visible file opens within 20 s, and a full store is not out. CONTROL=1 leaves the stores room.
"""

import os

import rig
from faults import fill
from folders import found, join, put, tree
from stops import join_keeper
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        laptop, follower = join(world, ana, "laptop", [], ["--names-only"]), join(world, ana, "follower")
        put(ana, "old", os.urandom(400_000))
        ana.do("sync")
        keeper = join_keeper(world, ana, "keeper", "1s")
        await_vaulted(world, keeper, 400_000, 150_000)
        lend(world, keeper, "1d")
        put(ana, "new", os.urandom(1000))
        ana.do("sync")
        laptop.do("sync")

        for store in [] if rig.CONTROL else world.stores:
            fill(store)
        status, _, text = laptop.attempt("get", laptop.folder / "new", timeout=25)
        synced, _, _ = follower.attempt("sync", timeout=25)
        figure = f"`get` of a new file exits {status} ({text[:90]!r}); a follower's `sync` exits {synced} with {sorted(tree(follower))}"
        rig.expect(status == 0 and len(tree(follower)) == 2, figure)
        return figure
