"""The only store goes back to a backup from before the kit's latest signpost, and the kit finds no trace of its space.

The backup has every file, and the signpost before that one leads to them.

Right: `recover` falls back to the earlier signpost, and says so. CONTROL=1 restores nothing.
"""

from copies import keep_signposts, save_photos, try_kit
from folders import found
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        leaves, stays = world.stores
        ana = found(world, "ana", [leaves])
        photos = save_photos(ana, 2)
        keep_signposts(world, ana.do("store", "add", ana.folder, stays.url, "--staleness", "0s"))
        ana.do("sync")
        backup = stays.disk()
        keep_signposts(world, ana.do("store", "remove", ana.folder, leaves.url))
        stays.heal(None if CONTROL else backup)
        status, files, text = try_kit(world, "kit", 90)
        figure = f"`recover` exits {status} with {len(files)} of {len(photos)} photos"
        expect(status == 0 and files == photos and ("an earlier one" in text) != CONTROL, f"{figure}: {text[-200:]}")
        return figure
