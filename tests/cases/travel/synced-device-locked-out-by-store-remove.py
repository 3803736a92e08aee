"""A device that has synced, as `store remove` asks, is locked out once the removed store is switched off.

`store remove` says to keep a home store running "until every device has synced once". A device moves its pickup only
when no older epoch is open, and an admin that uses `sync` leaves one open after any change that moves no data: a new
admin, a role, a credential, a further store. The member's `sync` and `status` then say that all is well, again and
again, with its keys still on the removed store alone. When that store goes, the device can never open the space.
Exits 0 if the member can save afterwards, or was told that it was not ready. CONTROL=1 leaves the change of role out.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(2) as world:
        old, new = world.stores
        ana = found(world, "ana", [old])
        put(ana, "story.txt", b"a story")
        ben = join(world, ana, "ben")
        join(world, ana, "cy")
        ben.do("sync")
        ana.do("store", "add", ana.folder, new.url, "--staleness", "0s")
        ana.do("store", "remove", ana.folder, old.url)
        if not CONTROL:
            ana.do("role", ana.folder, "cy", "admin")
        for device in (ben, ana, ben):
            status = device.attempt("sync")[0]
        if status != 0 or ben.do("status")[0]["warnings"]:
            return "the member was told that something is unfinished"
        old.fail("reset")
        ana.do("store", "destroyed", ana.folder, old.url)
        put(ben, "reply.txt", b"a reply")
        status, _, text = ben.attempt("sync", timeout=35)
        ana.do("sync")
        figure = f"after two clean syncs and the store's end, ben's sync exits {status}: {text[:200]}"
        rig.expect("reply.txt" in tree(ana), figure)
        return figure


rig.bar(check)
