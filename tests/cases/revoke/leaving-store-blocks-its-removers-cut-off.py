"""The admin that runs a `store remove` onto one store is lost in mid-move, and the leaving store goes out. Either of its two shares opens its keys.

Right: `cut off` comes, for the only home is up. Until then the answer must name `store destroyed`, and that must work. CONTROL=1 leaves the old store up.
"""

from copies import blobs, save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World
from write_offs import revoke_or_write_off


@bar
def check() -> str:
    with World(2) as world:
        ana, (leaves, stays) = found(world, "ana", world.stores), world.stores
        save_photos(ana, 2)
        ben = join(world, ana, "ben", ["--admin"])
        settle(ana, ben)
        put_off = {min(blobs(stays))}
        stays.retry_after = lambda who, method, name, body: int(method == "DELETE" and name in put_off)
        ana.attempt("store", "remove", ana.folder, leaves.url, timeout=40)
        assert [line["url"] for line in ana.do("store", "list") if line["role"] == "home"] == [stays.url]
        ben.attempt("sync", timeout=10)
        if not CONTROL:
            leaves.fail("reset")
        put_off.clear()
        expect(revoke_or_write_off(ben, ana, leaves, "cut-off"), "`cut off` needs `store destroyed`")
        return "it is cut off"
