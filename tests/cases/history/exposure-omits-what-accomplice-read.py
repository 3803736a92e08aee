"""`exposure` leaves out files that are on the thief's own device, while it says that device "counts here too".

The thief lets a tablet in with the stolen laptop. Ana revokes the laptop with too late a `--since`, so the
tablet stays, and fetches a new file. She notices, and revokes again with the right moment, which takes the
tablet out. `exposure laptop --since` then names the tablet, but stops counting at the first `done`, and omits
the file. Exits 0 if every file on the tablet is listed. CONTROL=1: `exposure` runs before the second `revoke`.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        tablet = machine(world, "tablet", "tablet", "ana")
        create(desk, "news")
        (desk.root / "news/old.txt").write_text("old")
        desk.start()
        let_in(desk, laptop, "news")
        time.sleep(2)
        lost_at = int(time.time())
        let_in(laptop, tablet, "news", "--mine")
        desk.do("revoke", "laptop", "--since", "now")
        (desk.root / "news/sources.txt").write_text("the sources")
        desk.do("sync")
        tablet.do("sync")
        held = sorted(file.name for file in (tablet.root / "news").glob("*.txt"))

        if not CONTROL:
            desk.do("revoke", "laptop", "--since", lost_at)
        report = desk.do("exposure", "laptop", "--since", lost_at, "--list")[0]
        figure = f"the thief's tablet holds {held}; exposure counts {report['enrolled']} and lists {report['could_hold']}"
        rig.expect(set(held) <= set(report["could_hold"]), figure)
        return figure


rig.bar(check)
