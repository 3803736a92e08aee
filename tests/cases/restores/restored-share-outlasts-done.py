"""One of two stores goes back to a backup between `cut off` and `done`, and the lost laptop's disk opens again after `done`.

It puts the move's deletions off until the cut-off is over. Then it is back with a backup that has its share of the laptop's pickup.

Right: a restored store is swept before any new `done` (docs/design/security.md), so a copy of the disk yields nothing.
CONTROL=1 brings the store back with its own disk.
"""

from copies import save_photos
from folders import found, join, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(2) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        dee = join(world, ana, "dee")
        save_photos(ana, 1)
        settle(ana, dee)
        kept = {name for name, state in store.disk().items() if state.put_by != dee.name}
        backups = [{name: list(states) for name, states in store.states.items()}]

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method != "DELETE" or name not in kept or not backups:
                return 0
            if world.now() > world.claims.get((dee.name, "cut-off"), world.now()) + 3:
                backup = backups.pop()
                store.states = store.states if CONTROL else backup
            return 1

        store.retry_after = watch
        state = ana.revoke(dee, timeout=120)[1][-1].get("state")
        report = dee.crack(dee.home)
        figure = f"`revoke` ends at {state}; the pickup opens: {report['pickup_opened']}"
        expect(state == "done" and not report["pickup_opened"], figure)
        return figure
