"""The only store goes back to a backup between two saves of Ana's, so the second lies behind a gap in her log, and she goes off. Ben, another
admin, revokes a laptop, and `done` waits for her saves. She comes back on a link that takes no content yet.

Right: `done` comes only when the laptop's live keys get nothing, and then Ben has her second file. CONTROL=1 leaves the store its disk.
"""

import threading
import time

from copies import LARGE, save_photos
from folders import found, join, settle, tree
from rig import CONTROL, bar, expect
from world import ABSENT, Device, State, World


@bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        ben, laptop = join(world, ana, "ben", ["--admin"]), join(world, ana, "laptop")
        settle(ana, ben, laptop)
        thief, keys = Device(world, "thief"), world.root / "keys"
        thief.crack(laptop.home, "--keys-only", "--save-keys", keys)
        backup = store.disk()
        save_photos(ana, 1, "first")
        between = store.disk()
        photos = save_photos(ana, 1, "second")
        if not CONTROL:
            store.heal(backup | {name: state for name, state in store.disk().items() if between.get(name) != state})
        has_waited, apply = threading.Event(), store.apply

        def serve(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            is_refused = who == "ana" and len(body) > LARGE and not has_waited.is_set()
            return (500, ABSENT) if is_refused else apply(who, method, name, body)

        def expect_nothing(admin: Device) -> None:
            gains = thief.crack(laptop.home, "--keys", keys)["gains_by_kind"]
            expect(not gains, f"{admin.name} says `done`, and the live keys get {gains}")

        if ben.revoke(laptop, timeout=25)[0] == 0:
            expect_nothing(ben)
        store.apply = serve  # type: ignore[method-assign]
        ana.start()
        for _ in range(10):
            time.sleep(1)
            if any((it.get("device"), it.get("state")) == ("laptop", "revoked") for it in ana.attempt("devices")[1]):
                expect_nothing(ana)
        has_waited.set()
        expect(ben.revoke(laptop, timeout=150)[0] == 0, "`done` never comes")
        expect_nothing(ben)
        ben.attempt("sync", timeout=30)
        expect(photos.items() <= tree(ben).items(), "Ben lacks the second file")
        return "after `done` the live keys get nothing"
