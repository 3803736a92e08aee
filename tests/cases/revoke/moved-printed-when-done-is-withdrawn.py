"""`revoke --until moved` prints `moved` and exits 0 as soon as `done` is withdrawn, with the thief's files still in place.

A laptop has fetched a vaulted file and is revoked. The lender is on a limited link, so `moved` takes a minute
longer than `done`. In that time one store of three comes back empty. The revocation drops back from `done` while
the store is looked at, and the command takes "not done" for "nothing left to move".

Right: when the command says `moved`, no store serves anything of the file under a name that the laptop used.
CONTROL=1: the store comes back with its own disk.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL, Line
from vaults import await_vaulted, join, lend
from world import World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        laptop = join(world, ana, "laptop", "--names-only")
        put(ana, "archive", os.urandom(8_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 8_000_000)
        laptop.do("sync")
        laptop.do("get", laptop.folder / "archive")
        time.sleep(5)
        laptop.kill()
        known = {it.name for it in world.requests if (it.who, it.method, it.status) == ("laptop", "GET", 200) and it.size > 500_000}
        ana.do("limit", ana.folder, "400kB")
        served = []

        def lose_disk() -> None:
            store = world.stores[1]
            store.fail("reset")
            time.sleep(4)
            store.heal(None if CONTROL else {})

        def on_line(line: Line) -> None:
            if line.get("state") == "done":
                thread(lose_disk)
            if line.get("state") == "moved":
                served.append(known & {name for store in world.stores for name in store.disk()})

        status, _, text = ana.attempt("revoke", "laptop", "--since", "now", "--until", "moved", timeout=400, on_line=on_line)
        rig.expect(served, f"setting up: `revoke` exits {status} without `moved`: {text[-200:]}")
        time.sleep(3)
        shown = [(it["state"], it["moved"]) for it in ana.attempt("status")[1][0]["revocations"]]
        rig.expect(
            not served[0],
            f"`revoke` printed `moved` and exited {status} while {len(served[0])} of the {len(known)} blobs that the laptop had fetched "
            f"were still in the stores; 3 s later `status` shows (state, moved) = {shown}",
        )
    return "at `moved`, nothing that the laptop fetched is left"
