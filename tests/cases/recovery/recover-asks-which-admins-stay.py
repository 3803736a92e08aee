"""The store goes back to before an admin's revocation, and nobody who knew of it is left. `recover` kept that admin in without a word.

Right: it asks about each other admin, and cuts off those that are not to stay before it saves anything. CONTROL=1 says that all stay.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, converse, expect, program
from world import World


@bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        eve = join(world, ana, "eve", ["--admin"])
        settle(ana, eve)
        disk = store.disk()
        ana.do("revoke", "eve", "--since", "now")
        store.heal(disk)
        spare = world.device("spare")
        (spare.root / "kit").write_text(world.kit)
        put(spare, "plan.txt", b"from after the revocation")
        argv = [program("cranny"), "--home", str(spare.home), "recover", "--kit-file", str(spare.root / "kit"), str(spare.folder)]
        status, _, said = converse(argv, spare.env, lambda asked: "n" if "Does owner-of-eve/eve" in asked and not CONTROL else "y")
        expect(status == 0 and "Does owner-of-ana/ana" in said, f"recover exits {status}: {said[-300:]!r}")
        synced = eve.attempt("sync", timeout=15)[0]
        figure = f"Eve's sync exits {synced}, and she has {sorted(tree(eve))}"
        expect((synced, "plan.txt" in tree(eve)) == ((0, True) if CONTROL else (77, False)), figure)
        return figure
