"""`revoke laptop --since T` names the thief's device as revoked, says `done`, and leaves it in.

With the stock client, the thief has the laptop let in a go-between, has that let in a tablet, and has the
tablet revoke the go-between. That revocation spares the tablet, and outweighs Ana's later one, although all
that the laptop let in after T is to go, "and so is all that those enrolled". Exits 0 if the tablet is out, or
if `done` is not said. CONTROL=1: the thief does not revoke the go-between.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        between, tablet = machine(world, "between", "between", "ana"), machine(world, "tablet", "tablet", "ana")
        create(desk, "news")
        desk.start()
        pair(desk, laptop)
        time.sleep(2)
        lost_at = int(time.time())
        let_in(laptop, between, "news", "--mine")
        let_in(between, tablet, "news", "--mine")
        if not CONTROL:
            tablet.do("revoke", "between", "--since", "now")
        desk.do("sync")

        status, lines, text = desk.attempt("revoke", "laptop", "--since", lost_at)
        print("revoke exits", status, "saying", lines[-1]["state"], "of", [device["device"] for device in lines[-1]["devices"]])
        (desk.root / "news/after.txt").write_text("saved after done")
        desk.do("sync")
        tablet.attempt("sync", timeout=15)
        got = (tablet.root / "news/after.txt").exists()
        figure = f"devices: {roster(desk, 'news')}; the thief's tablet fetches new files: {got}"
        rig.expect("done" not in states(lines) or not got, figure)
        return figure


rig.bar(check)
