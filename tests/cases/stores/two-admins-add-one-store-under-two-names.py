"""An admin's `store add` is interrupted, and another admin adds that server under another name. One disk becomes two homes.

Nothing looks for a twin again when the first admin's next `sync` carries out what it remembers.

Right: "One place cannot be two stores" (docs/guide/stores.md). CONTROL=1 has that `sync` come before the second addition.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(2) as world:
        first, new = world.stores
        alias = f"{world.door('direct')}/s1"
        ana = found(world, "ana", [first])
        ben = join(world, ana, "ben")
        ana.do("role", ana.folder, "ben", "admin")
        settle(ana, ben)
        first.retry_after = lambda who, method, name, body: int(method == "PUT")
        ana.command("store", "add", ana.folder, new.url, "--staleness", "0s")
        rig.wait_until(lambda: any(it.status == 503 for it in world.requests), 60, "setting up: the change is not begun")
        ana.kill()
        first.retry_after = lambda who, method, name, body: 0
        if CONTROL:
            ana.do("sync")
        ben.attempt("store", "add", ben.folder, alias, "--staleness", "0s")
        settle(ana, ben)
        urls = {line["url"] for line in ana.do("store", "list")} & {new.url, alias}
        rig.expect(len(urls) == 1, f"the new disk is {len(urls)} of the space's stores")
        return "the place is one store"
