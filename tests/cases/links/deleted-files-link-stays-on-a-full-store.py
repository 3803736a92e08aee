"""The store that has a link is full, and the other two take saves. The shared file is deleted, and that is saved.

Right: the link stops (LK4), since deleting its parts needs no room. CONTROL=1 leaves the store room.
"""

from folders import found, opened, put
from rig import CONTROL, bar, expect
from world import ABSENT, State, World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "sources.txt", b"the names")
        link = ana.do("share", ana.folder / "sources.txt")[0]["link"]
        expect(opened(world, link), "setting up: the link does not open")
        store = world.stores[next(it.store for it in world.requests if it.who == "outsider" and it.status == 200)]
        apply = store.apply

        def when_full(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            return (507, ABSENT) if method == "PUT" and not CONTROL else apply(who, method, name, body)

        vars(store)["apply"] = when_full
        (ana.folder / "sources.txt").unlink()
        statuses = [ana.attempt("sync", timeout=15)[0] for _ in range(2)]
        expect(not ana.do("ls", ana.folder), "setting up: the deletion is not saved")
        text = opened(world, link)
        figure = f"`sync` exits {statuses}, and the link gives {text!r}"
        expect(text is None, figure)
        return figure
