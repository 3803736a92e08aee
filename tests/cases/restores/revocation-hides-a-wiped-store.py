"""A revocation hides a wiped store from the refill, so the kit's grants are never put back. In the end the kit finds nothing.

A store gets a new disk, and the only admin's next command is `revoke`. That puts a new marker on it and moves every blob, which
is all that a look asks for. Every later `sync` says `SAFE` with no warning. Once that has happened to each store, however far
apart, the kit is dead.

Right: "An admin's `sync` or `run` refills a store that was wiped or restored, and `status` says so until it has"
(CHANGELOG.md). CONTROL=1 has the admin sync before each revocation.
"""

from copies import keep_signposts, save_photos, try_kit
from folders import found, join
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        laptops = [join(world, ana, f"laptop-{store.index}") for store in world.stores]
        files = save_photos(ana, 3)
        for store, laptop in zip(world.stores, laptops, strict=True):
            store.heal({})
            if CONTROL:
                ana.do("sync")
            # Nobody says that the store was wiped, which would have it refilled in any case. So only `done` waits.
            _, lines, text = ana.attempt("revoke", laptop.name, "--since", "now", timeout=30)
            expect("store restored" in text, f"`revoke` does not get as far as the wiped store: {text[-300:]}")
            keep_signposts(world, lines)
            for _ in range(2):
                keep_signposts(world, ana.do("sync"))
        warnings, (status, recovered, text) = ana.do("status")[0]["warnings"], try_kit(world, "spare")
        figure = f"`status` warns of {warnings}; `recover` exits {status} with {len(recovered)} files: {text[:60]}"
        expect(recovered == files or warnings, figure)
        return figure
