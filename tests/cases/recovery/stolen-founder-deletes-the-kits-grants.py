"""The founder's laptop is revoked. After `done` its thief deletes the grant from which the recovery kit starts, and the
other admin is lost before anybody has printed a signpost.

Right: the kit recovers the space. CONTROL=1 deletes nothing.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        founder = found(world, "founder", world.stores)
        first = {name for store in world.stores for name in store.disk()}
        desk = join(world, founder, "desk", ["--admin"])
        put(desk, "plan.txt", b"who told us")
        settle(founder, desk)
        desk.do("revoke", "founder", "--since", "now", timeout=120)
        for store in world.stores:
            store.heal({name: state for name, state in store.disk().items() if CONTROL or name not in first})
        spare = world.device("spare")
        (spare.root / "kit").write_text(f"{world.kit}\n")
        status, _, text = spare.attempt("recover", spare.folder, "--kit-file", spare.root / "kit", timeout=120)
        expect(status == 0, f"`recover` exits {status}: {text[-200:]}")
        spare.do("sync")
        expect(tree(spare).get("plan.txt") == b"who told us", "the kit does not recover the file")
        return "the kit recovers the file"
