"""The first release removes a store, from which a laptop deletes its share and says nothing. A colleague has not synced since, so the store
is never cleared, and it has no sign. The space is upgraded, and the laptop is lost.

Right: `revoke` ends with no question, for the colleague's share shows that this is the store.
"""

from folders import settle
from releases import install, old_space
from rig import bar, need
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, laptop, sleeper = old_space(world, need("cranny-format-1"), "ana", "laptop", "sleeper")
        settle(ana, laptop, sleeper)
        ana.do("store", "remove", ana.folder, world.stores[1].url)
        settle(laptop, ana)
        install(ana, laptop)
        ana.do("upgrade", ana.folder)
        settle(laptop, ana)
        ana.do("revoke", "laptop", "--since", "now", timeout=120)
        return "it is done"
