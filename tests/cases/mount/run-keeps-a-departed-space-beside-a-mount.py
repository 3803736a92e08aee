"""After `travel` from one space, `cranny run` keeps its titles and keys in memory for as long as another space is mounted.

Right: they go, and the mount stays. The control unmounts it.
"""

from folders import found
from memory import count_in
from mounts import mounted, need_fuse
from rig import CONTROL, bar, need_root, present, wait_until
from world import World

TITLE = "deputy-minister-kovac"


@bar
def check() -> str:
    need_root()
    need_fuse()
    with World(1) as world:
        ana, leads = found(world, "ana", world.stores), world.root / "leads"
        with mounted(world, ana) as (ben, place):
            pid = present(ben.daemon).pid
            ben.do("create", leads, "--store", world.stores[0].url, "--staleness", "0s")
            (leads / TITLE).write_text(f"what {TITLE} told us")
            ben.do("sync")
            ben.do("travel", leads, "--force")
            if CONTROL:
                ben.do("unmount", place)
            wait_until(lambda: not count_in(pid, TITLE.encode()), 30, "the title stays in memory")
        return "the title has gone"
