"""Two cards are used while the admin's computer sleeps. The second one's alarm replaces the first's. The admin revokes the second device, and
reads the first card's request only at its next look, 20 s later.

Right: it heeds both together.
"""

from folders import found, join, settle
from rig import bar, wait_until
from world import World


@bar
def check() -> str:
    with World(1) as world:
        desk, friend = found(world, "desk", world.stores), world.device("friend")
        ana, ben, cy = (join(world, desk, name) for name in ("ana", "ben", "cy"))
        cards = [next(line["card"] for line in it.do("card", "new") if "card" in line) for it in (ana, ben)]
        desk.start()
        wait_until((desk.home / "socket").exists, 30, "set-up: `run`")
        settle(desk, cy)
        desk.freeze()
        for card in cards:
            friend.do("card", "use", card, "--yes")
        desk.thaw()

        def revoked() -> int:
            return sum(line.get("state", "active") != "active" for line in cy.do("devices"))

        wait_until(revoked, 120, "no card is heeded")
        wait_until(lambda: revoked() == 2, 12, "one card is heeded, and the other is not")
        return "both cards are heeded together"
