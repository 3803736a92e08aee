"""`exposure` on a keeper calls its list of loans complete after compaction has taken a lent file off it.

A laptop fetches `menu`, and with it the blob that also holds `sources`. The keeper's `exposure` names both. `sources` is then
edited, and its old version is freed. The ledger still has the loan, but `sources` is now nowhere in the report, which neither counts
it nor doubts its list. Whatever a thief borrows with live keys is named only in that list.

Right: the report names the file, or does not call the list complete. CONTROL=1 does not compact.
"""

import os
import time

import rig
from folders import found, join, put
from stops import join_keeper
from vaults import await_vaulted
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        for name in ("menu", "sources"):
            put(ana, name, os.urandom(150_000))
        ana.do("sync")
        ana.start()
        laptop = join(world, ana, "laptop", [], ["--names-only"])
        keeper = join_keeper(world, ana, "keeper", "1s")
        await_vaulted(world, keeper, 300_000, 150_000)
        laptop.do("get", laptop.folder / "menu")
        ana.do("revoke", "laptop", "--since", "now", timeout=180)
        before = keeper.do("exposure", "laptop")[0]
        rig.expect("sources" in [it["path"] for it in before["lent"] or []], f"setting up: `sources` was not lent: {before}")

        put(ana, "sources", b"a new list")
        for device in (ana, keeper) * 3:
            time.sleep(1.5)
            device.do("sync")
            if not rig.CONTROL:
                device.do("compact", device.folder)
        after = keeper.do("exposure", "laptop")[0]
        lent = after["lent"] and [it["path"] for it in after["lent"]]
        figure = f"the complete list of loans is {lent}; could hold {after['could_hold']}, and {after['could_hold_unnamed']} unnamed"
        rig.expect(lent is None or "sources" in lent, figure)
        return figure
