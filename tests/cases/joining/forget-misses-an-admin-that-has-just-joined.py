"""Ana lets a second admin in, who syncs. She stops syncing at once, and her `run` has not heard yet that he has entered.

Right: `forget` goes ahead. A race decides it, so the story is told several times. CONTROL=1 has her sync first.
"""

from folders import found, join
from rig import CONTROL, bar
from world import World

TIMES = 8


@bar
def check() -> str:
    for _ in range(TIMES):
        with World(1) as world:
            ana = found(world, "ana", world.stores)
            ana.start()
            ana.do("sync")
            join(world, ana, "ben", ["--admin"]).do("sync")
            if CONTROL:
                ana.do("sync")
            ana.do("forget", ana.folder)
    return f"`forget` goes ahead {TIMES} times"
