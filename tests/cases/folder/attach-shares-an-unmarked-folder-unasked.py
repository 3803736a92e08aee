"""Another drive is mounted at the path of Ana's folder. She runs `attach` in a terminal, and it shares that drive's files without asking.

Right: it asks first. CONTROL=1: the drive lies at a third path, which she gives to `attach`.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        world.settle(ana, ben)
        ana.folder.rename(world.root / "away")
        found = world.root / "third" if CONTROL else ana.folder
        found.mkdir()
        (found / "sources.txt").write_bytes(b"the source is Bob\n")
        ana.in_terminal("attach", found, *(["--from", str(ana.folder)] if CONTROL else []), answer="n")
        ben.do("sync")
        rig.expect(not ben.tree(), f"Ben now has {sorted(ben.tree())}")
        return "nothing is shared"
