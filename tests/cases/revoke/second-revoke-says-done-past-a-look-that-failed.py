"""After `done`, old blobs come back on one store. Ana runs `revoke` again. The store serves them, but hangs up whenever it is asked for one.

Right: `revoke` does not say `done` while they are there, and deletes them once the store is well. A store that is wholly out takes no `done` back.
CONTROL=1 has the store hang up on nothing.
"""

from typing import Any

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import Connection, Store, World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        laptop = join(world, ana, "laptop")
        save_photos(ana, 4)
        settle(ana, laptop)
        backup, old = store.disk(), blobs(store)
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        settle(ana)
        store.fail("reset")
        ana.do("revoke", "laptop", "--since", "now")
        store.heal(store.disk() | {name: backup[name] for name in old})
        plain, dropped = Connection.serve, set() if CONTROL else {min(old)}

        def serve(self: Connection, on: Store, asked: float, method: str, name: str, *rest: Any) -> None:
            if on is store and name in dropped:
                return self.transport.abort()
            plain(self, on, asked, method, name, *rest)

        Connection.serve = serve  # type: ignore[method-assign]
        status, served = ana.revoke(laptop, timeout=20)[0], blobs(store) & old
        expect(status or not served, f"`revoke` says `done` while the store serves {len(served)} old blobs")
        dropped.clear()
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        expect(not blobs(store) & old, "the old blobs stay")
        return f"`revoke` exits {status}, and the next deletes them"
