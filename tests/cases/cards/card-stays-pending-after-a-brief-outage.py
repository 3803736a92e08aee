"""One of two stores answers 503 while a card looks for the laptop's share, and is back for the deletion. The card deletes that share unseen, and leaves no notice there.
So the store shows nothing of the device from then on, and every use of the card says `pending`, and that a disk may not be mounted. The laptop is cut off, and both stores are sound.

Right: with every store up, the card says `cut off` (CD1, CD3), as that of release 0.3.0 does. CONTROL=1 leaves the outage out.
"""

import threading

from folders import found, join, settle
from rig import CONTROL, bar, expect
from spaces import states
from world import ABSENT, Device, State, World


@bar
def check() -> str:
    with World(2) as world:
        store, ana = world.stores[1], found(world, "ana", world.stores)
        laptop, hotel = join(world, ana, "laptop"), Device(world, "hotel")
        card = next(line["card"] for line in laptop.do("card", "new") if "card" in line)
        settle(ana, laptop)
        apply, held, is_back = store.apply, set(store.disk()), threading.Event()

        def out_until_the_deletion(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if CONTROL or method == "DELETE" and name in held:
                is_back.set()
            return apply(who, method, name, body) if is_back.is_set() else (503, ABSENT)

        store.apply = out_until_the_deletion
        first = hotel.attempt("card", "use", card, timeout=40)[0]
        expect(is_back.is_set(), "setting up: the card deletes nothing")
        status, lines, text = hotel.attempt("card", "use", card, timeout=40)
        figure = f"the card exits {first}, and then {status} with {states(lines)}: {text[:200]}"
        expect(status == 0, figure)
        return figure
