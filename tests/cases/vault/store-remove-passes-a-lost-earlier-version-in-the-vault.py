"""A space with a vault moves to a new store. The old one has lost the vaulted blob of a file's earlier version.

Right: `store remove` names the file and exits 1, on an admin that is no keeper too. After exit 0 the old store's backups are let go.
With CONTROL=1 nothing is lost, and it exits 0.
"""

import os

from folders import found, join, put
from rig import CONTROL, bar, expect
from vaults import await_vaulted, lend
from world import World

SIZE = 1_000_000


@bar
def check() -> str:
    with World(2) as world:
        old, new = world.stores
        keeper = found(world, "keeper", [old])
        for data in (os.urandom(SIZE), b"a short summary"):
            put(keeper, "archive.pdf", data)
            keeper.do("sync")
        keeper.start()
        ben = join(world, keeper, "ben", ["--admin"], ["--names-only"])
        lend(world, keeper)
        await_vaulted(world, keeper, SIZE, 100_000)
        keeper.do("sync")
        old.heal({name: state for name, state in old.disk().items() if state.size < SIZE // 2 or CONTROL})

        ben.do("store", "add", ben.folder, new.url, "--staleness", "0s", timeout=180)
        status, lines, text = ben.attempt("store", "remove", ben.folder, old.url, timeout=180)
        story = f"`store remove` exits {status} with {lines[-2:]} {text[-200:]!r}"
        expect(status == 0 if CONTROL else status == 1 and "archive.pdf" in str(lines), story)
        return story
