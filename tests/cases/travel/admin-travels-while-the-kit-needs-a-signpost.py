"""After the founder's revocation the kit needs a signpost, and the admins that could print one leave for a journey without it.

Right: `travel` refuses until one is printed, and the kit then works though the founder's thief has deleted its grants.
"""

import rig
from folders import found, join, put, settle, tree
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        founder = found(world, "founder", world.stores)
        desk, laptop = join(world, founder, "desk", ["--admin"]), join(world, founder, "laptop", ["--admin"])
        put(desk, "plan.txt", b"who told us")
        settle(founder, desk, laptop)
        desk.do("revoke", "founder", "--since", "now", timeout=120)
        for admin in (desk, laptop):
            status, _, text = admin.attempt("travel")
            rig.expect(status == 1 and "cranny signpost" in text and tree(admin), f"{admin.name}: `travel` exits {status}: {text}")
        signpost = laptop.do("signpost", laptop.folder)[0]["signpost"]
        laptop.do("travel")

        writers = {request.name: request.who for request in list(world.requests) if request.method == "PUT"}
        for store in world.stores:
            store.heal({name: state for name, state in store.disk().items() if writers.get(name) != "founder"})
        spare = world.device("spare")
        (spare.root / "kit").write_text(f"{world.kit}\n{signpost}\n")
        spare.do("recover", spare.folder, "--kit-file", spare.root / "kit", timeout=120)
        spare.do("sync")
        rig.expect(tree(spare).get("plan.txt") == b"who told us", "the kit does not recover the file")
        return "`travel` waits for the signpost"
