"""One of four stores takes no put while Ben, a new admin, revokes a phone. It gets room, and he revokes a laptop before any other admin runs.

Right: `done` comes, for the store has lost nothing. If it waits, `store restored` must end that. CONTROL=1 leaves the store room.
"""

from folders import found, join
from rig import CONTROL, bar, expect
from world import ABSENT, State, World


@bar
def check() -> str:
    with World(4) as world:
        ana = found(world, "ana", world.stores)
        for name in ("phone", "laptop"):
            join(world, ana, name)
        homes = [line["url"] for line in ana.do("store", "list") if line["role"] == "home"]
        store = next(it for it in world.stores if it.url not in homes)
        apply, is_full = store.apply, not CONTROL

        def limited(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            return (507, ABSENT) if is_full and method == "PUT" else apply(who, method, name, body)

        store.apply = limited
        ben = join(world, ana, "ben", ["--admin"])
        status, _, said = ben.attempt("revoke", "phone", "--since", "now", timeout=120)
        assert not status, said
        is_full = False
        status, _, said = ben.attempt("revoke", "laptop", "--since", "now", timeout=60)
        if status:
            assert "cranny store restored" in " ".join(said.split()), said
            assert not ben.attempt("store", "restored", ben.folder, store.url, timeout=120)[0]
            assert not ben.attempt("revoke", "laptop", "--since", "now", timeout=120)[0]
        expect(not status, "`done` needs `store restored`")
        return "it is done"
