"""Release 0.3.0 is stopped just after `travel` has deleted the laptop's last share. The laptop is updated, and `travel` is run again.
It looks for a farewell, which that release never left, and takes the store for an unmounted disk.

Right: the second `travel` finishes. Until then it must name `--offline`, and that and a revocation must work. CONTROL=1 updates the laptop first.
"""

import shutil

from folders import found, join, settle, use_program
from releases import everyone_on, install
from rig import CONTROL, bar, expect, need, wait_until
from world import Device, World, thread


@bar
def check() -> str:
    with World(1) as world:
        with everyone_on(need("cranny-0.3.0")):
            store, ana, thief = world.stores[0], found(world, "ana", world.stores), Device(world, "thief")
            laptop = join(world, ana, "laptop")
            settle(ana, laptop)
        thief.crack(shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket")), "--keys-only")
        share = next(it.name for it in world.requests if (it.who, it.status) == ("thief", 200))

        def lose_the_answer(who: str, method: str, name: str, body: bytes) -> int:
            if (method, name) == ("DELETE", share):
                laptop.disconnect("silent")
            return 0

        store.retry_after = lose_the_answer
        if not CONTROL:
            use_program(laptop, need("cranny-0.3.0"))
        first = thread(laptop.attempt, "travel")
        wait_until(lambda: share not in store.disk(), 60, "setting up: the share is not deleted")
        laptop.kill()
        first.join()
        store.retry_after = lambda who, method, name, body: 0
        laptop.reconnect()
        install(laptop)
        status, _, said = laptop.attempt("travel", timeout=30)
        if status:
            assert "--offline" in said, said
            laptop.attempt("travel", "--offline")
            assert not laptop.folder.exists() and ana.revoke(laptop, timeout=90)[0] == 0
        expect(not status, f"the second `travel` exits {status}: {said[:150]}")
        return "it finishes"
