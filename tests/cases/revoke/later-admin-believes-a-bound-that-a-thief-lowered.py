"""The thief of the only admin removes the stalest store, which lowers the space's staleness bound. The owner recovers, and revokes the laptop.

Right: `done` waits until she has been shown that change, and comes once she has checked it. CONTROL=1 gives a `--since` from after it.
"""

from folders import found
from rig import CONTROL, NOT_FINISHED, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        laptop, spare, stale = found(world, "laptop", world.stores[:1]), world.device("spare"), world.stores[1]
        laptop.do("store", "add", laptop.folder, stale.url, "--staleness", "1s", timeout=120)
        laptop.do("store", "remove", laptop.folder, stale.url, timeout=120)
        (kit := world.root / "kit").write_text(world.kit)
        spare.do("recover", spare.folder, "--kit-file", kit, timeout=120)
        revoke = ["revoke", "laptop", "--since", "now" if CONTROL else "1h", "--yes"]
        status, _, said = spare.attempt(*revoke, timeout=120)
        expect(CONTROL or status == NOT_FINISHED and "lowered" in said, f"`revoke` exits {status}: {said[-300:]}")
        spare.do("devices", "--checked")
        spare.do(*revoke, timeout=120)
        return "`done` waits for her word"
