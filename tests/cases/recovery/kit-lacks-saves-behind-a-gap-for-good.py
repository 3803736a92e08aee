"""Ana's only device is stolen, and its thief erases one entry in the middle of its log. She recovers with the kit, and does without that entry.

Right: `--without` ends the wait, as the hint says, and the saves behind the gap arrive. CONTROL=1 erases nothing.
"""

from copies import try_kit
from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect, wait_until
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        reader = join(world, ana, "reader", options=["--names-only"])  # It only shows the case which name the entry has.
        put(ana, "early.txt", b"early")
        settle(ana, reader)
        before = {name for store in world.stores for name in store.disk()}
        put(ana, "erased.txt", b"erased")
        ana.do("sync")
        new, began = {name for store in world.stores for name in store.disk()} - before, world.now()
        reader.do("sync")
        entries = {it.name for it in world.requests if it.who == "reader" and it.at > began and it.name in new}
        later = {f"later-{number}.txt" for number in range(5)}
        for path in later:
            put(ana, path, path.encode())
            ana.do("sync")
        for store in [] if CONTROL else world.stores:
            store.heal({name: state for name, state in store.disk().items() if name not in entries})

        try_kit(world, "spare", 60)
        spare = world.devices["spare"]
        spare.do("revoke", "reader", "--since", "now", "--until", "cut-off")

        def is_done_or_names_the_way() -> bool:
            status, _, said = spare.attempt("revoke", "ana", "--since", "now", timeout=15)
            return status == 0 or "--without" in said

        wait_until(is_done_or_names_the_way, 180, "`revoke` does not name the gap")
        status, _, said = spare.attempt("revoke", "ana", "--since", "now", "--without", "ana", timeout=60)
        expect(status == 0, f"`revoke --without` exits {status}: {said}")

        def has_all() -> bool:
            spare.attempt("sync", timeout=30)
            return all(tree(spare).get(path) == path.encode() for path in later)

        expect(any(has_all() for _ in range(4)), f"the folder has {sorted(tree(spare))}")
        return f"the folder has {sorted(tree(spare))}"
