"""A laptop borrows a vaulted file, and is stolen before it has fetched it. It is revoked through to `moved`.

An operator then copies a backup's missing objects back onto one store, as `cp -n`, `rsync --ignore-existing` or a bucket's undelete
does, and runs `store restored` on an admin's device that does not lend. The lender is running. Its count is still there, so it
gives its word again with no sweep. `store restored` exits 0, `revoke` says `done` and `moved`, and the thief's keys open the file.

Right: whenever `revoke` exits 0 after that, the thief's keys gain nothing.
With CONTROL=1 `store restored` is typed on the lender.
"""

import os

from folders import found, join, put
from rig import CONTROL, bar, expect, wait_until
from vaults import await_vaulted, lend
from world import World, thread

SIZE = 900_000


@bar
def check() -> str:
    with World(3) as world:
        lender = found(world, "lender", world.stores)
        put(lender, "sources.pdf", os.urandom(SIZE))
        lender.do("sync")
        lender.start()
        ben = join(world, lender, "ben", ["--admin"], ["--names-only"])
        laptop = join(world, lender, "laptop", options=["--names-only"])
        lend(world, lender)
        await_vaulted(world, lender, SIZE, 100_000)

        # The laptop's line fails just as it begins to fetch what it has borrowed.
        vaulted = {name for store in world.stores for name, state in store.disk().items() if state.size > SIZE // 2}
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: int(who == "laptop" and name in vaulted)
        laptop.do("sync")
        getting = thread(laptop.attempt, "get", laptop.folder / "sources.pdf")
        wait_until(lambda: any(it.who == "laptop" and it.name in vaulted for it in list(world.requests)), 60, "setting up: no loan")
        laptop.kill()
        getting.join()
        keys = world.root / "keys"
        laptop.crack(laptop.home, "--keys-only", "--save-keys", keys)
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: 0

        store = world.stores[0]
        backup = store.disk()
        revoke = "revoke", "laptop", "--since", "now", "--until", "moved"
        ben.do(*revoke, timeout=90)
        expect(laptop.crack(laptop.home, "--keys", keys)["gains"] == 0, "setting up: the first `moved` is false")

        store.heal(backup | store.disk())
        admin = lender if CONTROL else ben
        restored = admin.attempt("store", "restored", admin.folder, store.url)[0]
        status, lines, _ = ben.attempt(*revoke)
        loot = laptop.crack(laptop.home, "--keys", keys)
        story = f"`store restored` exits {restored}, and `revoke` exits {status} with {lines[-1].get('state')!r}"
        expect(
            status != 0 or loot["gains"] == 0, f"{story}, but the thief opens {loot['documents']} document that the laptop never fetched"
        )
        return f"{story}; the thief gains {loot['gains']}"
