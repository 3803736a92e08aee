"""The folder of Ana's private space comes to lie at the path of her shared one, as when two drives swap their mount points.

Syncing stops, and she runs `attach` in a terminal. It asks nothing, and gives her private files to everyone in the shared space.

Right: it asks first, or refuses. CONTROL=1: the private folder lies at a third path, which she gives to `attach`.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        private = world.root / "private"
        ana.do("create", private, "--store", world.store.url, "--staleness", "0s")
        (private / "sources.txt").write_bytes(b"the source is Bob\n")
        world.settle(ana, ben)

        ana.folder.rename(world.root / "away")
        found = private.rename(world.root / "third" if CONTROL else ana.folder)
        ana.in_terminal("attach", found, *(["--from", str(ana.folder)] if CONTROL else []), answer="n")
        ben.do("sync")
        rig.expect(not ben.tree(), f"Ben now has {sorted(ben.tree())}")
        return "nothing is shared"
