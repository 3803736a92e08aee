"""The store that stays comes back empty during `store remove`, and the only admin is stuck for good, although the other store is whole.

It is out for 15 s first. Bob has not synced since before the removal, so he goes on saving under the old keys.

Right: the admin refills a wiped store, the removal ends once she says that it was wiped, and Bob's save reaches her.
CONTROL=1 brings the store back with its own disk.
"""

import time

from copies import blobs, save_photos
from folders import found, join, put, tree
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = found(world, "ana", world.stores), world.stores
        bob = join(world, ana, "bob")
        save_photos(ana, 4)
        old = blobs(stays)
        put_off = {min(old)}
        stays.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in put_off)
        removal = thread(lambda: ana.attempt("store", "remove", ana.folder, leaves.url, timeout=120))
        wait_until(lambda: blobs(stays) & old == put_off, 90, "setting up: the move")
        time.sleep(3)
        stays.fail("reset")
        time.sleep(15)
        stays.heal(None if CONTROL else {})
        put_off.clear()
        removal.join(20)
        ana.kill()

        ana.attempt("check", "--repair", ana.folder, timeout=10)
        removed, _, text = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=40)
        if removed and not CONTROL:  # Only its user can tell a wiped store from an empty mount point.
            expect("cranny store restored" in " ".join(text.split()), text)
            ana.do("store", "restored", ana.folder, stays.url, timeout=120)
            removed, _, text = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=40)
        put(bob, "note", b"call her on Monday")
        saved = bob.attempt("sync")[0]
        ana.attempt("sync", timeout=15)
        has, state = "note" in tree(ana), ana.attempt("status")[1][0]["state"]
        figure = f"`store remove` exits {removed} and Bob's `sync` {saved}. Ana has his note: {has}; her status is {state}"
        expect(removed == 0 and saved == 0 and has, f"{figure}: {text[:80]}")
        return figure
