"""A laptop is revoked, and that is `done`. A second admin joins later, and its `devices` calls the laptop revoked.

That admin then changes a colleague's role, which is its first change of keys. No store is restored, and none fails.
Right: the laptop stays revoked. For some seconds it is `pending`, which means that it may still fetch documents.
With CONTROL=1 the first admin changes the role.
"""

import time

import rig
from folders import found, join
from rig import CONTROL
from world import World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        for name in ("laptop", "cy"):
            join(world, ana, name)
        ana.do("revoke", "laptop", "--since", "now")
        ben = join(world, ana, "ben", ["--admin"])
        ben.start()

        def state() -> str:
            return next(str(it["state"]) for it in ben.do("devices", ben.folder) if it.get("device") == "laptop")

        time.sleep(3)
        rig.wait_until(lambda: state() == "revoked", 30, "setting up: the new admin does not call the laptop revoked")
        admin = ana if CONTROL else ben
        change = thread(lambda: admin.do("role", admin.folder, "cy", "admin"))
        states, end = {state()}, time.monotonic() + 15
        while rig.after(0.1) and (change.is_alive() or time.monotonic() < end):
            states.add(state())
        rig.expect(states == {"revoked"}, f"after `done`, `devices` calls the laptop {sorted(states - {'revoked'})}")
    return "it stays revoked"
