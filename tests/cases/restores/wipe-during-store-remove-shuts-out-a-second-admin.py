"""Ben, a second admin, syncs in the middle of Ana's `store remove` onto one store. That store then comes back empty, and Ana refills it.

Right: Ben keeps his keys, for the leaving store is whole. If he does not, a new invite must let him in again. CONTROL=1 leaves the store its disk.
"""

from copies import blobs, save_photos
from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = found(world, "ana", world.stores), world.stores
        save_photos(ana, 2)
        ben = join(world, ana, "ben", ["--admin"])
        settle(ana, ben)
        put_off = {min(blobs(stays))}
        stays.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in put_off)
        ana.start()
        ben.start()
        ana.attempt("store", "remove", ana.folder, leaves.url, timeout=40)
        assert [line["url"] for line in ana.do("store", "list") if line["role"] == "home"] == [stays.url]
        ana.kill()
        ben.kill()
        stays.heal(None if CONTROL else {})
        put_off.clear()
        ana.attempt("check", "--repair", ana.folder, timeout=20)
        if not CONTROL:  # Only its user can tell a wiped store from an empty mount point.
            ana.do("store", "restored", ana.folder, stays.url, timeout=120)
        status, _, said = ana.attempt("store", "remove", ana.folder, leaves.url, timeout=120)
        assert not status, said
        put(ben, "note", b"call her on Monday")
        status, _, said = ben.attempt("sync")
        if status:
            ana.start()
            joined, _, text = ben.attempt("join", ana.do("invite", ana.folder, "--admin")[0]["invite"], ben.folder)
            assert not joined, text
        settle(ben, ana)
        assert "note" in tree(ana)
        expect(not status, f"Ben's `sync` exits {status}, and he needs an invite: {said[:100]}")
        return "Ben keeps his keys"
