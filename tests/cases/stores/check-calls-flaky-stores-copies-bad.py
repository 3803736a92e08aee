"""`check` says that copies are bad, and exits 1, though every one is intact. One store fails two requests in five, at random.

A get that has failed counts as a bad copy as soon as the store answers one other request. The copy is not asked for again.

Right: `check` raises no false alarm, and what it could not read is unchecked (docs/design/protocol.md, Repair). CONTROL=1 has the
store fail every request.
"""

import random

from copies import save_photos
from folders import found
from rig import CONTROL, bar, expect
from world import ABSENT, State, World


@bar
def check() -> str:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        save_photos(ana, 20)
        ana.do("check", ana.folder)
        apply = store.apply

        def flaky(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            return (500, ABSENT) if CONTROL or random.random() < 0.4 else apply(who, method, name, body)

        store.apply = flaky
        for _ in range(12):
            status, lines, text = ana.attempt("check", ana.folder)
            bad = sum(line.get("bad_copies", 0) for line in lines)
            expect(not bad, f"`check` finds {bad} bad copies, and exits {status}: {text}")
        return "no copy is called bad"
