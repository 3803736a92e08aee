"""A thief's decoy of the same name takes `revoke laptop --since T`, and the thief's other device stays in.

With the stock client on the stolen laptop, the thief lets in a tablet and a decoy that is also called
"laptop", and has the tablet revoke the real laptop. Ana's `revoke laptop --since T` is not refused as
ambiguous: it silently prefers the entry that is not revoked. It says `done`, and the tablet, which the lost
laptop let in after T, reads on. Exits 0 if the tablet is out, or `revoke` does not exit 0.
CONTROL=1: the decoy has another name.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        tablet, decoy = machine(world, "tablet", "tablet", "ana"), machine(world, "decoy", "decoy" if CONTROL else "laptop", "ana")
        create(desk, "news")
        desk.start()
        pair(desk, laptop)
        real = next(line["id"] for line in desk.do("devices") if line["device"] == "laptop")
        time.sleep(2)
        lost_at = int(time.time())
        let_in(laptop, tablet, "news", "--mine")
        let_in(laptop, decoy, "news", "--mine")
        tablet.do("sync")
        tablet.do("revoke", real, "--since", "now")
        desk.do("sync")

        status, lines, text = desk.attempt("revoke", "ana/laptop", "--since", lost_at)
        (desk.root / "news/after.txt").write_text("saved after done")
        desk.do("sync")
        tablet.attempt("sync", timeout=15)
        got = (tablet.root / "news/after.txt").exists()
        figure = f"revoke exits {status} after {states(lines)}; the thief's tablet fetches new files: {got}"
        rig.expect(status != 0 or not got, figure)
        return figure


rig.bar(check)
