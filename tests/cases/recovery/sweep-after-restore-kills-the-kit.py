"""After the only store is restored from before a revocation, a plain `sync` deletes all that the kit could find.

The restored store lets the kit in. The admin's `sync` sweeps the old epoch, its commit included, and puts the newest
commit back, but no grant that leads there. It then says `SAFE` with no warning, and asks for neither a repair nor a
signpost. The kit finds "no trace of its space", and a colleague that slept is stranded.

Right: `SAFE` means that the stores hold the files (docs/reference/promises.md), and the kit restores them.
CONTROL=1 takes the backup after the revocation.
"""

from copies import keep_signposts, try_kit
from folders import found, join, put
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        put(ana, "story.txt", b"the story")
        join(world, ana, "ben")
        ana.do("sync")
        backup = store.disk()
        ana.do("revoke", "ben", "--since", "now")
        ana.do("sync")
        store.heal(store.disk() if CONTROL else backup)
        syncs = [ana.attempt("sync", timeout=30) for _ in range(3)]
        said = [line for _, lines, _ in syncs for line in lines] + ana.attempt("status")[1]
        keep_signposts(world, said)
        warnings = [warning for line in said for warning in line.get("warnings", [])]
        status, files, text = try_kit(world, "new")
        figure = f"syncs exit {[it[0] for it in syncs]}, and end {said[-1]['state']} with {warnings}; recover exits {status}: {text[:70]}"
        expect(files == {"story.txt": b"the story"}, figure)
        return figure
