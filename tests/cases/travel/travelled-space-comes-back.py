"""A space that `travel` has removed comes back by itself, files and all, through an old pairing offer.

The desktop offers a new space to its paired laptop. The user does not wait for that, and joins with
`invite --mine`. After `travel` on that space, the laptop's next sync takes up the unused offer, and
the desktop lets it in again. Exits 0 if the space stays off the laptop.
CONTROL=1: the space came by the offer.
"""

import rig
from offers import pair, second_space
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop, laptop = world.found("desktop"), world.device("laptop")
        pair(desktop, laptop)
        sources, there = second_space(world, desktop, "sources"), laptop.folder / "sources"
        (sources / "names.txt").write_text("who told us")
        desktop.do("sync")
        if CONTROL:
            laptop.do("sync")
        else:
            laptop.attempt("join", desktop.field("invite", "invite", sources, "--mine"), there, "--timeout", "2s")
        desktop.do("sync", sources)
        laptop.do("sync")
        rig.expect((there / "names.txt").exists(), "the space did not arrive")
        laptop.do("travel", there)
        rig.expect(not there.exists(), "travel left the folder")
        for device in (laptop, desktop, laptop):
            device.attempt("sync")
        back = sorted(path for path in laptop.tree() if path.endswith("names.txt"))
        figure = f"after travel and plain syncs, the laptop holds {back}"
        rig.expect(not back, figure)
        return figure


rig.bar(check)
