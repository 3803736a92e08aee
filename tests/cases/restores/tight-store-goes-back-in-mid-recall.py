"""The only store is two thirds full, and all that is in the vault. A laptop that has fetched it all is revoked, and the lender moves
the blobs in rounds. Late in that, the store goes back to a backup from the first round, when it was full.

Right: `moved` comes, a colleague can save 2 MB, and every file is whole. CONTROL=1 restores nothing.
"""

import math
import os

import rig
from faults import fill
from folders import found, join, put
from vaults import await_vaulted, fetches, lend
from world import State, World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        ana.start()
        ben = join(world, ana, "ben", [], ["--names-only"])
        files = {f"interview{number}": os.urandom(10_000_000) for number in range(5)}
        for name, data in files.items():
            put(ana, name, data)
            ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 50_000_000)
        lend(world, ana, "1h")
        ana.do("evict", ana.folder)
        join(world, ana, "laptop").do("sync")
        fill(store, room=25_000_000)
        old = {name for name, state in store.disk().items() if state.size > 1_000_000}
        backups: list[dict[str, list[State]]] = []
        deleted: set[str] = set()

        def go_back(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and name in old - deleted:
                if not deleted:
                    backups.append({name: [it[-1]._replace(since=-math.inf)] for name, it in store.states.items()})
                deleted.add(name)
                if deleted == old and not rig.CONTROL:
                    store.states = backups.pop()
            return 0

        store.retry_after = go_back
        moved = ana.attempt("revoke", "laptop", "--since", "now", "--until", "moved", timeout=120)
        rig.expect(deleted == old, "setting up: the recall does not come to its last blob")
        put(ben, "photo", os.urandom(2_000_000))
        saved = ben.attempt("sync", timeout=30)
        figure = f"`revoke --until moved` exits {moved[0]}, and a colleague's `sync` {saved[0]}"
        rig.expect(moved[0] == 0 and saved[0] == 0, f"{figure}: {moved[2][:200]}")
        for name, data in files.items():
            rig.expect(fetches(ana, name, data), f"{name} is lost")
        return figure
