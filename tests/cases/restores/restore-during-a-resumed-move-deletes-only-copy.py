"""A move is killed and run again, the only store goes back to a backup, and the second run deletes a file's only copy.

The first run had moved the photo. The second deletes its old name again, gets 503, and repeats that once the backup is in.

Right: a move deletes a kept blob only while an intact copy stays (I6). CONTROL=1 brings the store back with its own disk.
"""

from killed_mover import expect_photo, kill_at_deletion, set_up
from rig import CONTROL, bar
from world import World


@bar
def check() -> str:
    with World(1) as world:
        (ana, dee, old), store = set_up(world), world.stores[0]
        backups = [{name: list(states) for name, states in store.states.items()}]

        def delete_in_silence() -> None:
            store.apply(ana.name, "DELETE", old, b"")
            store.fail("silent")

        def watch(who: str, method: str, name: str, body: bytes) -> int:
            if method != "DELETE" or name != old or not backups:
                return 0
            backup = backups.pop()
            store.states = store.states if CONTROL else backup
            return 1

        kill_at_deletion(ana, dee, store, old, delete_in_silence)
        store.heal()
        store.retry_after = watch
        return expect_photo(ana, dee)
