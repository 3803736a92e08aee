"""A paired laptop runs `travel` for every space, beside `run`. While the files are verified over a slow line, `run` takes up
the desk's offer of another space, and fetches that.

Right: `travel` removes that space too, or fails and lists it as STILL ON THIS DEVICE. CONTROL=1 lets the space arrive first.
"""

import os

import rig
from rig import CONTROL
from spaces import create, machine, pair
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        desk, laptop = (machine(world, name, name, "ana") for name in ("desk", "laptop"))
        create(desk, "photos")
        (desk.root / "photos/photo").write_bytes(os.urandom(900_000))
        desk.do("sync")
        pair(desk, laptop)
        laptop.do("sync")
        create(desk, "sources")
        (desk.root / "sources/names.txt").write_text("who told us")
        desk.do("sync")
        desk.start()
        laptop.start()  # it looks for offers after five seconds, and then every five minutes
        secret = laptop.root / "sources/names.txt"
        rig.wait_until(secret.exists if CONTROL else (laptop.home / "socket").exists, 60, "setting up")
        world.bytes_per_s["laptop"] = 60_000
        status, _, text = laptop.attempt("travel", timeout=120)
        rig.expect(status or not secret.exists(), f"`travel` exits 0, and sources/names.txt is on the laptop: {text[-200:]!r}")
        return f"`travel` exits {status}"
