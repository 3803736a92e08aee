"""Release 0.3.0 is stopped just after `travel` has deleted the laptop's last shares on both of two stores. The laptop is updated, and `travel`
is run again. That release left no farewell, and its flag could be on an empty mount point.

Right: the second `travel` claims nothing and names `--offline`, and that and a revocation work. With CONTROL=1 the laptop is updated first, and it finishes.
"""

import shutil

from folders import found, join, settle, use_program
from releases import everyone_on, install
from rig import CONTROL, bar, expect, need, wait_until
from world import Device, World, thread


@bar
def check() -> str:
    with World(2) as world:
        with everyone_on(need("cranny-0.3.0")):
            ana, thief = found(world, "ana", world.stores), Device(world, "thief")
            laptop = join(world, ana, "laptop")
            settle(ana, laptop)
        thief.crack(shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket")), "--keys-only")
        served = [it for it in world.requests if (it.who, it.status) == ("thief", 200)]
        last, deleted = {next(it.name for it in served if it.store == store.index) for store in world.stores}, set[str]()

        def lose_the_answer(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and name in last:
                deleted.add(name)
                if deleted == last:
                    laptop.disconnect("silent")
            return 0

        for store in world.stores:
            store.retry_after = lose_the_answer
        if not CONTROL:
            use_program(laptop, need("cranny-0.3.0"))
        first = thread(laptop.attempt, "travel")
        wait_until(lambda: not any(last & set(store.disk()) for store in world.stores), 60, "setting up: the share is not deleted")
        laptop.kill()
        first.join()
        for store in world.stores:
            store.retry_after = lambda who, method, name, body: 0
        laptop.reconnect()
        install(laptop)
        status, _, said = laptop.attempt("travel", timeout=30)
        expect(status == (0 if CONTROL else 75), f"the second `travel` exits {status}: {said[:150]}")
        if status:
            expect("--offline" in said, said)
            laptop.attempt("travel", "--offline")
            expect(not laptop.folder.exists() and ana.revoke(laptop, timeout=90)[0] == 0, "its way on does not work")
        return f"the second `travel` exits {status}"
