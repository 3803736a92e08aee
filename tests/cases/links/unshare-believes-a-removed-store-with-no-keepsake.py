"""A store is removed by release 0.2.0 while a writer's link lies there. The writer then runs `unshare` while that disk is not mounted.

Right: `unshare` waits, or the link opens nothing once the disk is back (LK5). CONTROL=1 leaves the disk mounted.
"""

from folders import opened, settle
from releases import install, last_release, old_space
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        install(laptop)
        settle(ana, laptop)
        link = laptop.do("share", laptop.folder / "draft.txt", "--redundant")[0]["link"]
        laptop.do("sync")
        assert opened(world, link)
        old = world.stores[1]
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        old.heal(None if CONTROL else {})
        status = laptop.attempt("unshare", laptop.folder / "draft.txt", timeout=40)[0]
        old.heal(None if CONTROL else disk)
        text = opened(world, link)
        figure = f"`unshare` exits {status}; the link then gives {text!r}"
        expect(status or text is None, figure)
        return figure
