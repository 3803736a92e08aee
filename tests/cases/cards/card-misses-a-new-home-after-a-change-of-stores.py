"""A space moves to a new server while a laptop is off, and the old one is kept running. The laptop's owner has forgotten her passphrase,
deletes the home directory, and joins again under the same names. That tells the old card so on the new server, of which the card knows nothing.

Right: the card says `cut off` only if the laptop is (CD2). CONTROL=1 leaves the space where it is.
"""

import shutil

from folders import found, join, stop
from rig import CONTROL, REVOKED, bar, expect
from spaces import states
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        old, new = world.stores
        desk = found(world, "desk", [old])
        laptop = join(world, desk, "laptop")
        card = laptop.do("card", "new")[0]["card"]
        if not CONTROL:
            desk.do("store", "add", desk.folder, new.url, "--staleness", "0s")
            desk.do("store", "remove", desk.folder, old.url, "--yes")
        shutil.rmtree(laptop.home)
        laptop.do("init", "laptop", "--member", "owner-of-laptop")
        invite = desk.do("invite", desk.folder, "--member", "owner-of-laptop")[0]["invite"]
        desk.start()
        laptop.do("join", invite, laptop.folder, "--yes")
        stop(desk)
        laptop.do("sync")
        status, lines, _ = Device(world, "editor").attempt("card", "use", card, timeout=20)
        is_out, said = laptop.attempt("sync")[0] == REVOKED, states(lines)[-1]
        figure = f"`card use` exits {status} and says {said}; the laptop is out: {is_out}"
        expect(is_out or said != "cut-off", figure)
        return figure
