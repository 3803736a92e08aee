"""`cranny status` gives no warning that the lost laptop is still in another space, unless `run` is running.

docs/guide/laptop-taken.md, step 5: "Run `cranny status` on each of your other devices. It warns if the laptop
is still in a space that the revoking device is not in". It reaches the stores but reads no news, and says
SAFE with no hint that its list of devices is old. Exits 0 if it warns. CONTROL=1: `sync` is run first.
"""

import rig
from offers import second_space
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop, home = world.join(desktop, "laptop"), world.join(desktop, "home")
        diary = second_space(world, home, "diary")
        invite = home.field("invite", "invite", diary)
        home.start()
        laptop.do("join", invite, laptop.folder.parent / "diary")
        home.stop()
        home.do("sync")
        desktop.do("revoke", "laptop", "--since", "now")
        if CONTROL:
            home.do("sync")
        lines = home.do("status")
        line = next(line for line in lines if line["folder"].endswith("diary"))
        figure = f"after `done`, the other space shows {line['state']}, warnings {line['warnings']}"
        rig.expect(any("laptop" in warning for warning in line["warnings"]), figure)
        return figure


rig.bar(check)
