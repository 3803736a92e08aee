"""Ana revokes a laptop while Ben's device is off. An hour later Ben revokes a phone, and the store is slow with the old names.

Right: Ben's `done` asks for them too, and `revoke` says that it waits for that. CONTROL=1 has Ben `sync` first, so that it need not.
"""

import subprocess

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect, need, program, wait_until
from world import Connection, Device, Store, World

SLOW_S = 30


@bar
def check() -> str:
    library, hours = subprocess.check_output([need("faketime"), "-m", "-f", "+0d", "printenv", "LD_PRELOAD"], text=True).strip(), [0]
    clock = ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    Device.command = lambda self, *args: self.spawn(
        [*clock, f"FAKETIME=+{hours[0]}h", program("cranny"), "--home", self.home, "--json", *args]
    )
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben, laptop, phone = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop"), join(world, ana, "phone")
        save_photos(ana, 2)
        settle(ana, ben)
        old, serve = blobs(world.stores[0]), Connection.serve
        expect(ana.revoke(laptop)[0] == 0, "setting up: the first revocation is not done")
        hours[0] = 1
        if CONTROL:
            settle(ben)

        def serve_slowly(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float, /) -> None:
            serve(self, store, asked, method, name, body, SLOW_S if name in old else delay)

        Connection.serve = serve_slowly  # type: ignore[method-assign]
        says = [False]

        def is_done_or_says_why() -> bool:
            status, _, said = ben.revoke(phone, timeout=10)
            says[0] = "`cranny run` would have done" in said
            return says[0] or status == 0

        wait_until(is_done_or_says_why, 120, "`revoke` neither ends nor says why")
        old.clear()
        status = ben.revoke(phone, timeout=120)[0]
        figure = f"`revoke` {'names' if says[0] else 'does not name'} the earlier key changes, and then exits {status}"
        expect(status == 0 and says[0] != CONTROL, figure)
        return figure
