"""More ways for a `World`'s stores to refuse."""

import rig
from world import ABSENT, Connection, State, Store, World


def check_tokens(world: World) -> dict[str, set[str]]:
    """Gives each store its own set of tokens, which the script may change."""
    tokens, arrive = {f"s{store.index}": {rig.TOKEN} for store in world.stores}, Connection.arrive

    def guarded(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
        prefix = target.split("//")[-1].partition("/")[2].partition("/")[0]
        known = headers.get("authorization", "").removeprefix("Bearer ") in tokens.get(prefix, ())
        return arrive(self, method, target, headers | {"authorization": f"Bearer {rig.TOKEN}" if known else ""}, body)

    Connection.arrive = guarded
    return tokens


def fill(store: Store, room: int = 0) -> None:
    """From now on the store answers 507 to any put that would make it hold more than it does now, and `room`."""
    apply, limit = store.apply, room + sum(state.size for state in store.disk().values())

    def limited(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
        others = sum(len(states[-1].value or b"") for other, states in store.states.items() if other != name) if method == "PUT" else 0
        return (507, ABSENT) if method == "PUT" and others + len(body) > limit else apply(who, method, name, body)

    store.apply = limited
