"""As in removed-store-is-cleared-on-an-empty-mount-point, but in a space of format 2, where no admin can say that the removed store has a sign.

Right: `revoke` waits, or the backup opens nothing (RV2, B6). CONTROL=1 leaves the disk mounted.
"""

import shutil

from folders import settle
from releases import format_on, install, last_release, old_space
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        old = world.stores[1]
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        install(ana, laptop)
        settle(ana, laptop)
        assert format_on(ana) == 2
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        ana.do("store", "remove", ana.folder, old.url)
        disk = old.disk()
        old.heal(None if CONTROL else {})
        settle(laptop, ana)
        status = ana.revoke(laptop, timeout=40)[0]
        old.heal(None if CONTROL else disk)
        is_opened = Device(world, "thief").crack(backup)["pickup_opened"]
        figure = f"`revoke` exits {status}, and the backup then {'opens' if is_opened else 'stays shut'}"
        expect(status or not is_opened, figure)
        return figure
