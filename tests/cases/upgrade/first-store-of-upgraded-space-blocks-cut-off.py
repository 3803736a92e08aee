"""A space that grew from one store to three under the second release cuts no device off while that first store is out.

That release left the laptop's first pickup with no forward, so the laptop's backups need it, and it is kept.

Right: `cut off` comes within 30 s of reaching most home stores. Until then the answer must name `store destroyed`, and that must work.
CONTROL=1 has an added store go down instead.
"""

import rig
from folders import put, settle, stop, use_program
from rig import CONTROL
from world import Device, World
from write_offs import revoke_or_write_off


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, laptop = Device(world, "ana"), Device(world, "laptop")
        for device, name in ((ana, "ana"), (laptop, "laptop")):
            use_program(device, rig.release(2))
            device.do("init", name)
        ana.do("create", ana.folder, "--store", world.stores[0].url, "--staleness", "0s")
        code = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        laptop.do("join", code, laptop.folder)
        stop(ana)
        for store in world.stores[1:]:
            ana.do("store", "add", ana.folder, store.url, "--staleness", "0s")
        settle(ana, laptop)
        for device in (ana, laptop):
            use_program(device, rig.program("cranny"))
        settle(ana, laptop)
        world.stores[2 if CONTROL else 0].fail("reset")
        put(laptop, "note.txt", b"two homes are enough to save")
        assert laptop.attempt("sync")[0] == 0
        rig.expect(revoke_or_write_off(ana, laptop, world.stores[0], "cut-off"), "`cut off` needs `store destroyed`")
        return "it is cut off"
