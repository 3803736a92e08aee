"""`store add` takes a second name for a store whose own addition is still waiting. One disk then holds two homes.

A `store add` is interrupted while the first store throttles, and is remembered. The user tries again with another of the
new server's names. The look for a twin asks only the stores that the space has already, so both names are added. While the
first store is out, a write is called saved on that one disk. Then that disk is lost, and the file with it.

Right: "One place cannot be two stores" (docs/guide/stores.md). CONTROL=1 has a `sync` finish the first addition before the second.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        first, new = world.stores
        alias = f"{world.door('direct')}/s1"
        ana = found(world, "ana", [first])
        ben = join(world, ana, "ben")
        settle(ana, ben)
        first.retry_after = lambda who, method, name, body: int(method == "PUT")
        ana.command("store", "add", ana.folder, new.url, "--staleness", "0s")
        rig.wait_until(lambda: any(it.status == 503 for it in world.requests), 60, "setting up: the change is not begun")
        ana.kill()
        first.retry_after = lambda who, method, name, body: 0
        if CONTROL:
            ana.do("sync")
        ana.attempt("store", "add", ana.folder, alias, "--staleness", "0s")
        settle(ana, ben)
        urls = {line["url"] for line in ana.do("store", "list")}
        if not {new.url, alias} <= urls:
            return "the place is one store"
        first.fail("reset")
        put(ben, "leads.txt", b"leads")
        saved = ben.attempt("sync")[0]
        first.heal()
        new.heal({})
        ana.attempt("sync", timeout=15)
        raise rig.Short(f"one disk is two homes; a save on it alone exits {saved}, and after its loss the admin has {list(tree(ana))}")
