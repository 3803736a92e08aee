"""The only store goes back to a backup just after a revocation has put the new keys. The admin puts their commit again, but not their grants, and says
`done`. Ben's running device has found no grant, and saw the old keys in use a moment ago. So it puts the old logs and files back, and saves under those keys.

That takes a save within about a lease of `done`. On a machine too slow for it, Cai's device, which was off, still puts its old log back.

Right: after `done` the lost laptop's live keys get nothing. CONTROL=1 leaves the store its disk.
"""

import threading

from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import Device, World


@bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores, "--lease", "6s")
        ben, cai, laptop = (join(world, ana, name) for name in ("ben", "cai", "laptop"))
        put(cai, "draft", b"from before")
        settle(cai, ana, ben, laptop)
        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        backups = [{name: list(states) for name, states in store.states.items()}]
        records: set[tuple[str, int]] = set()
        is_closing = threading.Event()

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if who != ana.name or len(body) < 1000 or is_closing.is_set():
                return 0
            if not backups:
                ana.freeze()
                is_closing.set()
            elif (name, len(body)) in records:  # the commit, once more
                backup = backups.pop()
                store.states = store.states if CONTROL else backup
            records.add((name, len(body)))
            return 0

        store.retry_after = watch
        revoke = ana.command("--timeout", "50s", "revoke", "laptop", "--since", "now")
        if not is_closing.wait(120):
            raise RuntimeError("setting up: the commit is not put twice")
        ben.start()
        ben.attempt("sync", timeout=10)
        ana.thaw()
        status, _, text = ana.finish(revoke)
        if status:
            return f"`revoke` exits {status}: {text[:200]}"
        for device in ben, cai, cai:
            put(device, f"sources of {device.name}", b"from after `done`")
            saved = device.attempt("sync", timeout=15)[0]
            haul = thief.crack(laptop.home, "--keys", keys)
            figure = f"after `done` {device.name}'s `sync` exits {saved}, and the live keys open {haul['documents']} documents"
            expect(not haul["gains"], f"{figure}: {haul['gains_by_kind']}")
        return figure
