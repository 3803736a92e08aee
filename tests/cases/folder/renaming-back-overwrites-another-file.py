"""Renaming one file makes it vanish, and overwrites a different file with its bytes.

Ana and Ben once renamed `plan.odt` differently and synced at the same moment, so both names stayed.
Ben has since rewritten his. He now renames it to the free name `plan.odt`. Cranny "merges" the two:
`plan.odt` is removed on every device, and Ana's `old-plan.odt`, which nobody touched, gets Ben's bytes.
Its own text is in no folder. Right: both files stay as they are.
CONTROL=1 renames it to another free name.
"""

from concurrent.futures import ThreadPoolExecutor

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("plan.odt", b"last year's plan")
        world.settle(ana, ben)
        (ana.folder / "plan.odt").rename(ana.folder / "old-plan.odt")
        (ben.folder / "plan.odt").rename(ben.folder / "new-plan.odt")
        with ThreadPoolExecutor() as both:
            list(both.map(lambda device: device.do("sync"), (ana, ben)))
        world.settle(ana, ben)
        ben.write("new-plan.odt", b"a wholly new plan")
        world.settle(ben, ana)

        (ben.folder / "new-plan.odt").rename(ben.folder / ("the-plan.odt" if CONTROL else "plan.odt"))
        wanted = ben.tree()
        rig.expect(len(wanted) == 2, f"both names did not stay: {wanted}")
        world.settle(ben, ana)
        figure = f"ben left {wanted}; he now has {ben.tree()}, and ana {ana.tree()}"
        rig.expect(ana.tree() == ben.tree() == wanted, figure)
        return figure


rig.bar(check)
