"""A lender is updated from 0.3.0, and its first command is `travel --offline`. Nothing notes that it lends, so it leaves with the vault's key.

Right: only `--force` goes ahead. CONTROL=1 syncs first.
"""

from folders import found, settle, use_program
from rig import CONTROL, bar, expect, need, program
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, desk = found(world, "ana", world.stores), world.device("desk")
        use_program(desk, need("cranny-0.3.0"))
        ana.start()
        desk.do("join", ana.do("invite", ana.folder, "--admin")[0]["invite"], desk.folder)
        (world.root / "kit").write_text(world.kit)
        desk.do("lender", "on", desk.folder, "--kit-file", world.root / "kit")
        settle(desk)
        use_program(desk, program("cranny"))
        if CONTROL:
            settle(desk)
        desk.disconnect()
        status, _, said = desk.attempt("travel", "--offline")
        expect(status != 0 and "--force" in said, f"the lender's `travel --offline` exits {status}")
        desk.do("travel", "--offline", "--force")
        return "it takes --force"
