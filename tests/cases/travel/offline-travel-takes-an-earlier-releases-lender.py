"""A lender is updated from 0.3.0, and its first command is `travel --offline`. Nothing notes that it lends, so it leaves with the vault's key.

Right: only `--force` goes ahead. CONTROL=1 syncs first.
"""

from folders import found, settle
from releases import everyone_on
from rig import CONTROL, bar, expect, need
from world import World


@bar
def check() -> str:
    with World(1) as world:
        with everyone_on(need("cranny-0.3.0")):
            ana, desk = found(world, "ana", world.stores), world.device("desk")
            ana.start()
            desk.do("join", ana.do("invite", ana.folder, "--admin")[0]["invite"], desk.folder)
            (world.root / "kit").write_text(world.kit)
            desk.do("lender", "on", desk.folder, "--kit-file", world.root / "kit")
            settle(desk)
        if CONTROL:
            settle(desk)
        desk.disconnect()
        status, _, said = desk.attempt("travel", "--offline")
        expect(status != 0 and "--force" in said, f"the lender's `travel --offline` exits {status}")
        desk.do("travel", "--offline", "--force")
        return "it takes --force"
