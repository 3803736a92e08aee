"""A `store remove` that is refused is remembered all the same, and from then on that admin can change no keys.

A space has two stores. One admin removes the first. A second admin, whose device was off, asks to remove the second.
The check for "at least one store" runs before that device has caught up, so the wish is stored; it then fails every
rotation. Each later `sync` there exits 1, and its revocations never get past `cut off`. No command takes the wish back.
Exits 0 if that admin can still sync and revoke. CONTROL=1 has it sync before it asks.
"""

import rig
from folders import found, join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"a story")
        ben = join(world, ana, "ben", invite=["--admin"])
        join(world, ana, "cy")
        ana.do("sync")
        ben.do("sync")
        ana.do("store", "remove", ana.folder, world.stores[0].url)
        if CONTROL:
            ben.do("sync")
        refused = ben.attempt("store", "remove", ben.folder, world.stores[1].url, timeout=20)[0]
        rig.expect(refused != 0, "the last store was removed")
        synced, _, said = ben.attempt("sync", timeout=30)
        revoked, _, text = ben.attempt("revoke", "cy", "--since", "now", timeout=45)
        figure = f"store remove exits {refused}; then sync exits {synced}: {said[-80:]}\nrevoke exits {revoked}: {text[-300:]}"
        rig.expect(synced == 0 and revoked == 0, figure)
        return figure


rig.bar(check)
