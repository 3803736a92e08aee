"""A space comes from format 1, and its admin only ever runs `sync`. A member's `passphrase` never ends.

Right: as in any other space, the admin's `sync` closes the older epoch, and the member's pickup moves.
CONTROL=1: the admin's `cranny run` is running.
"""

import rig
from folders import put, settle, stop, use_program
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben = Device(world, "ana"), Device(world, "ben")
        for device in (ana, ben):
            use_program(device, rig.release(1))
            device.do("init", device.name, "--member", device.name)
        ana.do("create", ana.folder, *(word for store in world.stores for word in ("--store", store.url)), "--staleness", "0s")
        put(ana, "story.txt", b"the story")
        code = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        ben.do("join", code, ben.folder)
        stop(ana)
        settle(ana, ben)
        for device in (ana, ben):
            use_program(device, rig.program("cranny"))
        settle(ana, ben)
        if CONTROL:
            ana.start()
        ben.env["CRANNY_NEW_PASSPHRASE"] = "open sesame"
        status, _, said = ben.attempt("passphrase", timeout=60 if CONTROL else 10)
        if status != 0:
            ben.env["CRANNY_PASSPHRASE"] = "open sesame"
            ana.do("sync")
            status, _, said = ben.attempt("passphrase", timeout=20)
        figure = f"`passphrase` exits {status}, and says {said[-170:]!r}"
        rig.expect(status == 0, figure)
        return figure
