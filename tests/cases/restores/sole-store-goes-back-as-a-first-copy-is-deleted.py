"""A lender has vaulted a photo, and given its word in a revocation. An admin that is no lender is to delete the photo's first copy, when
the only store goes back to a backup from before the vaulting. The lender's records are put back at once, and then its link fails.

In one round that happens as the admin first asks for the copy. In the other it happens at the deletion, and the admin is killed.

Right: the photo, which the backup has, can be fetched. CONTROL=1 restores nothing.
"""

import math
import os

import rig
from copies import LARGE, blobs, save_photos
from folders import put
from vaults import await_vaulted, fetches, join, lend
from world import World

SIZE = 6_000_000


def survives(moment: str) -> bool:
    with World(1) as world:
        ana, [store] = world.found("ana", 0), world.stores
        ben = join(world, ana, "ben", "--names-only", role=["--admin"])
        join(world, ana, "laptop", "--names-only").kill()
        put(ana, "archive", os.urandom(SIZE))
        ana.do("sync")
        lend(world, ana, "10s")
        await_vaulted(world, ana, SIZE)
        # So small a share of the vault keeps its first copy until the next move.
        vaulted = ana.do("status")[0]["vaulted_bytes"]
        before, [(photo, data)] = blobs(store), save_photos(ana, 1).items()
        old, due = blobs(store) - before, [store.disk()]
        await_vaulted(world, ana, vaulted + LARGE)
        ana.do("evict", ana.folder)
        began = world.now()

        def go_back(who: str, method: str, name: str, body: bytes) -> int:
            if due and (who, method) == ("ben", moment) and name in old:
                world.cut["ana"] = "reset"
                backup = {name: [state._replace(since=-math.inf)] for name, state in due.pop().items()}
                read = {it.name for it in world.requests if it.who == "ana" and it.method == "GET" and it.at > began}
                known = {name: it for name, it in store.states.items() if it[-1].size < LARGE and (it[-1].put_by == "ana" or name in read)}
                if not rig.CONTROL:
                    store.states = backup | known
                if moment == "DELETE":
                    ben.kill()
            return 0

        store.retry_after = go_back
        ben.attempt("revoke", "laptop", "--since", "now", timeout=40)
        rig.wait_until(lambda: not due, 60, "setting up: the admin never comes to the photo")
        ben.attempt("sync", timeout=40)
        ana.reconnect()
        ben.attempt("store", "restored", ben.folder, store.url, timeout=40)
        return fetches(ana, photo, data) or fetches(ana, photo, data)


@rig.bar
def check() -> str:
    fatal = [moment for moment in ("GET", "DELETE") if not survives(moment)]
    rig.expect(not fatal, f"the photo is lost if the store goes back at the {' or '.join(fatal)}")
    return "the photo can be fetched"
