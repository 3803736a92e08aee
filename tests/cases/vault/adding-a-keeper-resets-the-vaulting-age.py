"""A space's keeper vaults after a day. A second keeper is added as the guide says, with no `--after`.

That command's default replaces the day with two minutes, on both keepers. Today's work is then vaulted, and cannot be opened
while the keepers are off.

Right: the keepers keep the `--after` that was given. CONTROL=1 repeats `--after 1d`.
"""

import rig
from folders import found
from stops import join_keeper
from world import World

DAY_S = 86_400


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        first = join_keeper(world, ana, "first", "1d")

        second, invite = world.device("second"), ana.do("invite", ana.folder, "--admin")[0]["invite"]
        after = ["--after", "1d"] if rig.CONTROL else []
        second.do("keeper", invite, second.folder, "--kit-file", world.root / "kit", *after, timeout=180)
        for device in (second, first) * 2:
            device.do("sync")
        ages = [device.do("status")[0]["vaults_after_s"] for device in (first, second)]
        rig.expect(ages == [DAY_S, DAY_S], f"the keepers vault after {ages} s")
        return "both keepers vault after a day"
