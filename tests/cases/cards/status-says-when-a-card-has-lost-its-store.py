"""A card's store loses its disk, and the device goes on writing to it. The next card's store is removed from its space.

Right: `status` asks for a new card each time, for as long as none is made.
"""

from rig import Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, (first, second, cards) = rig.device("laptop"), rig.store.parts(3)
        laptop.do("create", laptop.folder, "--store", first, "--store", second, "--staleness", "0s")
        laptop.do("card", "new", "--store", cards)
        rig.store.states = {name: states for name, states in rig.store.states.items() if not name.startswith("/s2/")}
        laptop.do("create", rig.root / "later", "--store", first, "--staleness", "0s")
        expect({"card_state": "broken"} in laptop.do("status"), "a later record hides the loss from `status`")

        def warnings() -> list[str]:
            return [str(line) for line in laptop.do("status") if "card_state" in line or "card_uncovered" in line]

        laptop.do("card", "new")
        expect(not warnings(), f"of a new card, `status` says {warnings()}")
        laptop.do("store", "remove", laptop.folder, second)
        expect(any("cranny card new" in line for line in warnings()), "`status` does not say that the card's store is removed")
        return "`status` asks for a new card"
