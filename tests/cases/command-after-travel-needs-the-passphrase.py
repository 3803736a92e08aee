"""An unlocked `cranny run` starts afresh after a `travel` from one space. A command that comes in that moment exits 1, for want of the passphrase.

Right: no command needs it while `run` is unlocked. CONTROL=1 leaves out the `travel`.
"""

import time

from folders import found
from rig import CONTROL, bar, expect, wait_until
from world import World, thread


@bar
def check() -> str:
    with World(1) as world:
        ana, spaces = found(world, "ana", world.stores), [world.root / f"leads{it}" for it in range(8)]
        for space in spaces:
            ana.do("create", space, "--store", world.stores[0].url, "--staleness", "0s")
        ana.start()
        wait_until(ana.status, 30, "set-up: `run`")
        ana.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        ana.do("passphrase")
        del ana.env["CRANNY_NEW_PASSPHRASE"]
        said: list[str] = []

        def list_files() -> None:
            end = time.monotonic() + 4
            while time.monotonic() < end:
                said.append(ana.attempt("ls", ana.folder)[2])

        for space in spaces:
            if not CONTROL:
                ana.do("travel", space, "--force")
            for lister in [thread(list_files) for _ in range(3)]:
                lister.join()
            expect(not any("needs its passphrase" in it for it in said), "`ls` needs the passphrase")
        return "no command needed it"
