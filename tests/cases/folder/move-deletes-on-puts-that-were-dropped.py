"""During a revocation, a gateway before three stores acknowledges the puts of moved blobs, and passes none on.

Right: no old copy is deleted until a new one has been read. The move ends once the gateway is mended. CONTROL=1 drops nothing.
"""

from copies import LARGE, blobs, save_photos
from folders import found, join, tree
from rig import CONTROL, bar, expect
from world import Connection, Store, World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        dee = join(world, ana, "dee")
        photos = save_photos(ana, 6)
        ana.do("evict", ana.folder)
        dropped, serve = [], Connection.serve

        def drop(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if method == "PUT" and len(body) > LARGE and not CONTROL:
                dropped.append(name)
                return self.reply(204)
            return serve(self, store, asked, method, name, body, delay)

        Connection.serve = drop
        ana.revoke(dee, timeout=30)
        expect(CONTROL or dropped, "setting up: nothing is moved")
        left = [len(blobs(store)) for store in world.stores]
        expect(min(left) >= len(photos), f"of {len(photos)} photos, the stores have {left}")
        Connection.serve = serve
        expect(ana.revoke(dee, timeout=90)[0] == 0, "the revocation is not done")
        ana.do("follow", ana.folder)
        expect(tree(ana) == photos, "photos are lost")
        return f"every photo outlasts {len(dropped)} dropped puts"
