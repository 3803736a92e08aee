"""A second store that dies while `store add` runs stops the admin for good, and cannot be declared destroyed.

The new store passes the probe, and is gone when the keys change. That change is decided, needs both stores, and is
never committed, so `store destroyed` and `store remove` say "This space has no store at that URL". Every `sync` of the
admin exits 75, nobody can be let in or revoked, and `recover` waits for the dead store too.

Right: after `store destroyed` nothing waits for that store (docs/guide/stores.md, Commands). CONTROL=1 lets the store die
just after `store add` has finished.
"""

from folders import found, put
from rig import CONTROL, bar, expect
from world import State, World


@bar
def check() -> str:
    with World(2) as world:
        old, new = world.stores
        ana, apply = found(world, "ana", [old]), old.apply
        put(ana, "story.txt", b"the story")
        ana.do("sync")

        def fatal(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if method == "PUT" and new.states and not CONTROL:
                new.fault = "reset"
            return apply(who, method, name, body)

        old.apply = fatal
        added = ana.attempt("store", "add", ana.folder, new.url, "--staleness", "0s", timeout=60 if CONTROL else 20)[0]
        new.fail("reset")
        destroyed, _, said = ana.attempt("store", "destroyed", ana.folder, new.url, timeout=40)
        put(ana, "later.txt", b"later")
        synced, _, text = ana.attempt("sync", timeout=20)
        figure = f"store add exits {added}; store destroyed exits {destroyed}: {said[:50]!r}; sync exits {synced}: {text[:80]!r}"
        expect(synced == 0, figure)
        return figure
