"""Cai saves a file and goes off. Ana revokes a laptop that never saw that file, and `done` is said.

Cai wakes behind a proxy that spoils the first downloads of her grant. She sees that her epoch is abandoned, and saves nothing there.
But the audit of her last saves finds them gone, and puts them back under the old keys. The laptop's live keys read the file's name.

Right: nothing is put in an epoch that was found abandoned (RV3). With CONTROL=1 the proxy says 502.
"""

import time

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import Connection, Device, Store, World

SPOILED = 3


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        cai, laptop = join(world, ana, "cai"), join(world, ana, "laptop")
        settle(ana, laptop, cai)
        laptop.do("sync")
        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        put(cai, "the source is the minister", b"notes")
        cai.do("sync")
        before, awaited = store.disk(), {it.name for it in world.requests if it.who == "cai" and it.status == 404}
        assert not ana.revoke(laptop, timeout=90)[0], "setting up: no `done`"
        at_done = thief.crack(laptop.home, "--keys", keys)
        assert not at_done["gains"], "setting up: the live keys still get something"
        grants = {name: it.value or b"" for name, it in store.disk().items() if name in awaited and name not in before and it.size > 1000}
        assert grants, "setting up: no grant"
        spoiled, serve = list[str](), Connection.serve

        def proxy(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if self.who == "cai" and method == "GET" and name in grants and len(spoiled) < SPOILED:
                spoiled.append(name)
                bad = b"" if CONTROL else grants[name][:-1] + bytes([grants[name][-1] ^ 1])
                return self.transport.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (502 if CONTROL else 200, len(bad), bad))
            serve(self, on, asked, method, name, body, delay)

        time.sleep(4)  # Her last save is due for its audit.
        Connection.serve = proxy
        status = cai.attempt("sync", timeout=60)[0]
        haul = thief.crack(laptop.home, "--keys", keys)
        figure = f"Cai's `sync` exits {status}, and the live keys know {haul['titles']} titles, after {at_done['titles']} at `done`"
        expect(not haul["gains"], f"{figure}: {haul['gains_by_kind']}")
        return figure
