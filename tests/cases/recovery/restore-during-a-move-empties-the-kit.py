"""The only store goes back to a backup during a revocation, and the kit then restores no file, with exit 0.

The store says 503 as the move begins, and is back a second later without the closing of the old keys. The move goes on, and
deletes the logs that the closing stands in for.

Right: after `done` and the admin's `sync`, a colleague saves and the kit restores the space.
CONTROL=1 brings the store back with its own disk.
"""

from copies import LARGE, save_photos, try_kit
from folders import found, join, put, settle
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        ben, dee = (join(world, ana, name) for name in ("ben", "dee"))
        photos = save_photos(ana, 1)
        settle(ana, ben)
        backups = [{name: list(states) for name, states in store.states.items()}]

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if len(body) < LARGE or not backups:
                return 0
            backup = backups.pop()
            store.states = store.states if CONTROL else backup
            return 1

        store.retry_after = watch
        lines = ana.revoke(dee, timeout=90)[1]
        synced = ana.attempt("sync", timeout=30)[0]
        put(ben, "story.txt", b"after")
        saved = ben.attempt("sync", timeout=20)[0]
        status, files, text = try_kit(world, "spare")
        figure = (
            f"{lines[-1].get('state')}; Ana's `sync` exits {synced}, Ben's {saved}, `recover` {status} with {sorted(files)}: {text[:70]}"
        )
        expect(files == photos | {"story.txt": b"after"}, figure)
        return figure
