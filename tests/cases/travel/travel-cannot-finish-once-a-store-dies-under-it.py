"""One of two stores dies for good just as `travel` deletes its last share there. An admin declares it destroyed, but the laptop has no keys left to read that.

Right: a second `travel` finishes. Until then it must name `--offline`, and that and a revocation must work. CONTROL=1 brings the store back.
"""

import shutil

from folders import found, join, settle
from rig import CONTROL, NOT_FINISHED, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(2) as world:
        store, ana, thief = world.stores[1], found(world, "ana", world.stores), Device(world, "thief")
        laptop = join(world, ana, "laptop")
        settle(ana, laptop)
        thief.crack(shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket")), "--keys-only")
        shares = {it.name for it in world.requests if it.who == "thief"} & {n for n, it in store.disk().items() if it.put_by == "laptop"}

        def die(who: str, method: str, name: str, body: bytes) -> int:
            if method == "DELETE" and name in shares:
                store.fault = "reset"
            return 0

        store.retry_after = die
        assert laptop.attempt("travel", timeout=20)[0] == NOT_FINISHED and store.fault
        shares.clear()
        if CONTROL:
            store.heal()
        else:
            ana.do("store", "destroyed", ana.folder, store.url)
        status, _, said = laptop.attempt("travel", timeout=20)
        if status:
            assert "--offline" in said, said
            laptop.attempt("travel", "--offline")
            assert not laptop.folder.exists() and ana.revoke(laptop, timeout=90)[0] == 0
        expect(not status, f"the second `travel` exits {status}")
        return "it finishes"
