"""Taking a rule out of `.crannyignore` brings back, for everyone, files that colleagues deleted.

Ben ignores the synced folder `desk` for a while, and touches nothing in it. Ana deletes one file there
and renames another. When Ben drops the rule, his untouched old copies are published as new documents:
the deleted file is back on every device, and the renamed one has both names. (An untouched copy of a
file that Ana edited is recognised and brought up to date.) Right: the deletion and the rename stand.
CONTROL=1 has Ben merely offline for that time, with no rule.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in ("retracted", "draft", "edited"):
            ana.write(f"desk/{name}.txt", name.encode())
        world.settle(ana, ben)
        if not CONTROL:
            ben.write(".crannyignore", b"desk/\n")
            ben.do("sync")

        (ana.folder / "desk/retracted.txt").unlink()
        (ana.folder / "desk/draft.txt").rename(ana.folder / "desk/final.txt")
        ana.write("desk/edited.txt", b"edited again")
        ana.do("sync")
        wanted = ana.tree()

        (ben.folder / ".crannyignore").unlink(missing_ok=True)
        world.settle(ben, ana)
        figure = f"ana left {sorted(wanted)}, and now has {sorted(ana.tree())}"
        rig.expect(ana.tree() == wanted, figure)
        return figure


rig.bar(check)
