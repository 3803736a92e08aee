"""`recover --check` said that the kit works, although the stores were too full for a recovery.

Right: it fails and names the next step. With a little room it passes, leaves nothing behind, and the kit restores the files.
CONTROL=1 has that room from the start.
"""

import rig
from faults import fill
from folders import found, put, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the only draft")
        ana.do("sync")
        kit, fresh = world.root / "kit", world.device("fresh")
        kit.write_text(world.kit)
        unlimited = [store.apply for store in world.stores]
        if not CONTROL:
            for store in world.stores:
                fill(store, 40_000)
            status, _, text = fresh.attempt("recover", "--check", "--kit-file", kit, timeout=10)
            rig.expect(status == rig.NOT_FINISHED and "quota" in text, f"`recover --check` exits {status}: {text[-200:]}")
        for store, apply in zip(world.stores, unlimited, strict=True):
            store.apply = apply  # type: ignore[method-assign]
            fill(store, 300_000)
        before = [set(store.disk()) for store in world.stores]
        fresh.do("recover", "--check", "--kit-file", kit)
        rig.expect([set(store.disk()) for store in world.stores] == before, "`--check` has left something on a store")
        fresh.do("recover", fresh.folder, "--kit-file", kit)
        rig.expect(tree(fresh) == tree(ana), "the files are not restored")
        return "`--check` tells whether there is room"
