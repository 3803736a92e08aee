"""A stolen admin has raised the staleness bound. `revoke` does not say why it waits, and once the user has set the bound
back, a running admin still waits out the old one.

Right: `revoke` names the cause and the command, and `cut off` follows that command. CONTROL=1 leaves the bound alone.
"""

import rig
from folders import found, join, settle
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        laptop = join(world, desk, "laptop", ["--admin"])
        settle(desk, laptop)
        desk.start()
        revoke = ["revoke", "laptop", "--since", "1h", "--until", "cut-off"]
        if not CONTROL:
            laptop.command("store", "check", laptop.folder, "--staleness", "60s")

            def has_heard() -> bool:
                return all(line["staleness_s"] == 60 for line in desk.do("store", "list", desk.folder))

            rig.wait_until(has_heard, 400, "the desk hears of the bound")
            laptop.kill()
            text = desk.attempt(*revoke, timeout=3)[2]
            rig.expect("--staleness 0s" in " ".join(text.split()), f"`revoke` does not name the way on: {text[-300:]}")
            desk.command("store", "check", desk.folder, "--staleness", "0s")
        said = states(desk.attempt(*revoke, timeout=40)[1])
        rig.expect("cut-off" in said, f"40 s after the bound was set back, `revoke` has said {said}")
        return "it is cut off"
