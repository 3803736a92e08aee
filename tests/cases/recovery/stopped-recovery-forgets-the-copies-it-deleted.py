"""On full stores the kit deletes third copies. If that `recover` is killed, they are never made again, and `status` does not say so.

The quota is then raised, and a second `recover` succeeds. It fetches no file, and no `sync` follows,
since either may notice a gap by chance.

Right: missed copies are made, and `status` says so until then. CONTROL=1 lets the first `recover` finish.
"""

import os

import rig
from faults import fill
from folders import found, put
from rig import CONTROL
from world import State, Store, World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        for number in range(40):
            put(ana, f"photo-{number}", os.urandom(300_000))
            ana.do("sync")
        kit, fresh = world.root / "kit", world.device("fresh")
        kit.write_text(world.kit)

        def fill_and_watch(store: Store) -> None:
            fill(store)
            apply, held = store.apply, store.disk()

            def watched(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
                if method == "DELETE" and name in held and not CONTROL:
                    fresh.signal(9)
                return apply(who, method, name, body)

            store.apply = watched

        for store in world.stores:
            fill_and_watch(store)
        first = fresh.attempt("recover", fresh.folder, "--kit-file", kit, "--names-only")[0]
        assert first == (0 if CONTROL else -9)
        for store in world.stores:
            del store.apply
        if first:
            fresh.do("recover", fresh.folder, "--kit-file", kit, "--names-only")
        warnings = [it for it in fresh.do("status")[0]["warnings"] if "cop" in it]
        missing = fresh.attempt("check", fresh.folder)[1][0]["bad_copies"]
        figure = f"`check` finds {missing} bad copies, and `status` warns of {warnings}"
        rig.expect(not missing or warnings, figure)
        return figure
