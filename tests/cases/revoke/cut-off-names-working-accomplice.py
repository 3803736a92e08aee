"""`revoke laptop --since T` says `cut off`, lists the thief's tablet as covered, and the tablet goes on fetching.

The desk's first save waits 2S + 3 s, as after every boot (here its home was moved, which has the same effect).
Devices that go with the laptop are cut off only once the request is in the desk's log, and until then the
state is judged by the laptop alone. So `cut off` comes before the tablet's cut-off has begun, and with `--until
cut-off` the command exits 0 there. Exits 0 if the tablet fetches nothing after `cut off`.
CONTROL=1: the desk's home stays where it is.
"""

import shutil
import time

import rig
from rig import CONTROL
from spaces import let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        tablet = machine(world, "tablet", "tablet", "ana")
        urls = [word for store in world.stores for word in ("--store", store.url)]
        desk.do("create", desk.root / "news", *urls, "--staleness", "1s")
        (desk.root / "news/sources.txt").write_text("the sources")
        let_in(desk, laptop, "news")
        lost_at = int(time.time())
        let_in(laptop, tablet, "news", "--mine", admin=desk)
        desk.do("sync")
        if not CONTROL:
            shutil.copytree(desk.home, desk.root / "moved", ignore=shutil.ignore_patterns("socket"))
            shutil.rmtree(desk.home)
            desk.home = desk.root / "moved"

        said = desk.do("revoke", "laptop", "--since", lost_at, "--until", "cut-off")[-1]
        print("it says", said["state"], "of", [device["device"] for device in said["devices"]])
        time.sleep(10)
        status = tablet.attempt("sync", timeout=15)[0]
        got = sorted(file.name for file in (tablet.root / "news").glob("*.txt"))
        figure = f"10 s after `cut off`, the tablet's sync exits {status} and fetches {got}"
        rig.expect(not got, figure)
        return figure


rig.bar(check)
