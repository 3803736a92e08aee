"""With the lender down, a device deletes its copy of an older file that a colleague renamed and edited, and then cannot fetch it.

Cy holds a vaulted 6 MB file. While Cy is off, Ben renames it and adds four bytes. Cy comes back, removes the old
name, and then waits for a lender to get the 6 MB that it has just thrown away. An edit alone or a rename alone
needs no lender.

Right: a device needs a lender only for "older files that it does not hold". It has the file, old or new, under one name.
CONTROL=1: Ben edits the file and does not rename it.
"""

import os
import time

import rig
from folders import put
from rig import CONTROL
from vaults import await_vaulted, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben, cy = (join(world, ana, name) for name in ("ben", "cy"))
        data = os.urandom(6_000_000)
        put(ana, "draft", data)
        for device in (ana, ben, cy):
            device.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 6_000_000)
        for device in (ana, cy):
            device.kill()
        name = "draft" if CONTROL else "final"
        os.rename(ben.folder / "draft", ben.folder / name)
        ben.do("sync")
        put(ben, name, data + b"more")
        ben.do("sync")
        cy.start()
        time.sleep(45)
        held = [it for it in cy.names() if (cy.folder / it).read_bytes() in (data, data + b"more")]
        rig.expect(held, f"after 45 s cy's folder holds {cy.names()}, and waits for {cy.attempt('status')[1][0]['waiting']}")
    return "the device still has the file"
