"""A `--follow` link's new text takes the last room on its store, which then refuses the head. Deleting the old text would make room.

Right: the link shows the save (LK3). CONTROL=1 leaves the store room.
"""

import os

from folders import found, opened, put
from rig import CONTROL, bar, expect
from world import ABSENT, State, World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", os.urandom(200_000))
        link = ana.do("share", ana.folder / "story.txt", "--follow")[0]["link"]
        expect(opened(world, link), "setting up: the link does not open")
        head, *_, part = (it for it in world.requests if it.who == "outsider" and it.status == 200)
        store = world.stores[head.store]
        apply = store.apply

        def at_its_quota(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            is_full = (method, name) == ("PUT", head.name) and store.states[part.name][-1].value and not CONTROL
            return (507, ABSENT) if is_full else apply(who, method, name, body)

        vars(store)["apply"] = at_its_quota
        put(ana, "story.txt", b"withheld")
        status = ana.attempt("sync", timeout=20)[0]
        expect(opened(world, link) == b"withheld", f"`sync` exits {status}, and the link does not show the save")
        return "the link shows the save"
