"""The disk of a link's store is not mounted for a while, and no admin runs. Ben strikes a name from a file that he has shared with `--follow`,
and his device puts the new text into the empty folder. The disk comes back with the old text, and the link gives that until an admin syncs.

Right: the link gives the new text within 30 s, since its sharer runs (LK3). CONTROL=1 has the store down for that time.
"""

from folders import found, join, opened, put, settle
from rig import CONTROL, after, bar, wait_until
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ben, "story.txt", b"the source is Bob")
        link = ben.do("share", ben.folder / "story.txt", "--follow")[0]["link"]
        settle(ana, ben)
        opened(world, link)
        store = world.stores[next(it.store for it in world.requests if it.who == "outsider" and it.status == 200)]
        disk, right = store.disk(), b"the source is withheld"
        if CONTROL:
            store.fail("refuse")
        else:
            store.heal({})
        put(ben, "story.txt", right)
        ben.attempt("sync", timeout=30)
        store.heal(disk)
        ben.do("sync")
        ben.start()
        wait_until(lambda: after(2) and opened(world, link) == right, 35, "the link still gives the name")
        return "the link is up to date"
