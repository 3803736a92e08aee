"""The upgrade from format 1 ends links without a word, if the space has a former admin who is still in as a writer.

The link is made after the demotion. The upgrade's `sync` exits 0.

Right: links keep working through the upgrade, or the `sync` that ends them says so, as `role` does. CONTROL=1 demotes nobody.
"""

import rig
from folders import opened, put, settle, stop, use_program
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, ben = Device(world, "ana"), Device(world, "ben")
        for device in ana, ben:
            use_program(device, rig.release(1))
            device.do("init", device.name, "--member", device.name)
        stores = [word for store in world.stores for word in ("--store", store.url)]
        ana.do("create", ana.folder, *stores, "--staleness", "0s")
        invite = ana.do("invite", ana.folder, "--admin")[0]["invite"]
        ana.start()
        ben.do("join", invite, ben.folder)
        stop(ana)
        put(ana, "story", b"story")
        settle(ana, ben)
        if not CONTROL:
            ana.do("role", ana.folder, "ben", "writer")
        link = ana.do("share", ana.folder / "story")[0]["link"]
        rig.expect(opened(world, link) == b"story", "setting up: the link does not open")
        use_program(ana, rig.program("cranny"))
        status, _, text = ana.attempt("sync")
        content = opened(world, link)
        figure = f"`sync` exits {status} and says {text[:200]!r}; the link gives {content!r}"
        rig.expect(content == b"story" or "link" in text, figure)
        return figure
