"""A laptop's card is cancelled. Forty days later an admin is appointed, and someone who has found the old paper uses it.
The new admin counts the 14 days from when it joined, so it revokes the laptop.

Right: a card that was cancelled over 14 days ago does nothing (CD9). CONTROL=1 appoints that admin before the cancellation.
"""

import subprocess

from folders import found, join, settle
from rig import CONTROL, bar, expect, need, program
from world import Device, World


@bar
def check() -> str:
    library, days = subprocess.check_output([need("faketime"), "-m", "-f", "+0d", "printenv", "LD_PRELOAD"], text=True).strip(), [0]
    clock = ["env", f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1"]
    Device.command = lambda self, *args: self.spawn(
        [*clock, f"FAKETIME=+{days[0]}d", program("cranny"), "--home", self.home, "--json", *args]
    )
    with World(1) as world:
        desk, finder = found(world, "desk", world.stores), Device(world, "finder")
        laptop = join(world, desk, "laptop")
        admins = [desk, join(world, desk, "newer", ["--admin"])] if CONTROL else [desk]
        card = laptop.do("card", "new")[0]["card"]
        settle(laptop, *admins)
        laptop.do("card", "cancel")
        for days[0] in range(41):
            for device in (laptop, *admins):
                device.do("sync")
        if not CONTROL:
            admins.append(join(world, desk, "newer", ["--admin"]))
        settle(laptop, *admins)
        status = finder.attempt("card", "use", card, "--since", "now", timeout=15)[0]
        for device in admins * 2:
            device.attempt("sync", timeout=20)
        state = [it["state"] for it in desk.do("devices") if it.get("device") == "laptop"]
        figure = f"`card use` exits {status}, and the laptop is then {state}"
        expect(state == ["active"], figure)
        return figure
