"""A copy that its store cannot read, as on a bad sector, is never repaired, although two good ones exist.

One store of three answers 500 for one object until that is put again, and serves all else. `check --repair` takes this
for an outage, puts nothing, and exits 75 for ever. It says that `status` names the store, and `status` names none.

Right: `--repair` restores from good copies (docs/design/protocol.md, Repair). CONTROL=1 answers 404 for that object instead.
"""

from copies import blobs, save_photos
from folders import found
from rig import CONTROL, bar, expect
from world import ABSENT, State, World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        save_photos(ana, 1)
        unreadable, apply = blobs(store), store.apply

        def worn(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if method != "GET":
                unreadable.discard(name)
            return (404 if CONTROL else 500, ABSENT) if name in unreadable else apply(who, method, name, body)

        store.apply = worn
        repairs = [ana.attempt("check", "--repair", ana.folder, timeout=25) for _ in range(3)]
        named = [it["url"] for it in ana.do("status")[0]["stores"] if it["trouble"]]
        figure = f"repairs exit {[it[0] for it in repairs]}, and status names {named}: {repairs[-1][2]!r}"
        expect(not unreadable, figure)
        return figure
