"""Ana saves a photo and evicts it. Before she revokes a laptop, its thief deletes from each store the blob that the laptop had fetched.

Right: the photo outlasts the theft. CONTROL=1 deletes nothing.
"""

from copies import LARGE, save_photos
from folders import found, join, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop")
        photos = save_photos(ana, 1)
        settle(ana, laptop)
        photo = ana.folder / min(photos)
        ana.do("evict", photo)
        known = {it.name for it in world.requests if it.who == "laptop" and it.size > LARGE}
        assert known
        for store in world.stores:
            store.heal({name: it for name, it in store.disk().items() if CONTROL or name not in known})
        ana.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        status, _, text = ana.attempt("get", photo, timeout=40)
        expect(tree(ana) == photos, f"`get` exits {status}: {text[:100]}")
        return "the photo arrives"
