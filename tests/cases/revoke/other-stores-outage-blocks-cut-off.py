"""While the store of an unrelated space is out, `revoke --json` never says that the laptop is cut off.

Ana has two spaces, each on a store of its own. The laptop is in the first only. The second's store is down, and her
running device has that space's list of devices open. `revoke` destroys the laptop's keys at once, but says only
`pending`, and ends with exit 75 and "that device may still fetch documents". In JSON no line names the first space as
cut off.

Right: `cut off` is said of a space within 30 s of reaching its stores. CONTROL=1 leaves the second store up.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores[:1])
        laptop = join(world, ana, "laptop")
        ana.do("create", ana.root / "other", "--store", world.stores[1].url, "--staleness", "0s")
        settle(ana, laptop)
        ana.start()
        ana.do("sync")
        if not CONTROL:
            world.stores[1].fail("reset")
            rig.after(3)
        _, lines, text = ana.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", timeout=35)
        assert laptop.attempt("sync")[0] == rig.REVOKED
        said = " ".join(text.split())
        rig.expect("cut-off" in str(lines) or "cut off" in said, f"the laptop is cut off, and `revoke --json` says: {said[-300:]}")
        return "it says that the laptop is cut off"
