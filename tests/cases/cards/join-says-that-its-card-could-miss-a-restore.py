"""A card is kept on a store of its own. The laptop joins a second space while the store of its first is out, so nothing else hears of that.

Right: `join` says that the card may not cover the new space. CONTROL=1: that store is up, and it says no such thing.
"""

from folders import found, join
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(3) as world:
        first, second, own = world.stores
        laptop, editor = join(world, found(world, "desk", [first]), "laptop"), found(world, "editor", [second])
        laptop.do("card", "new", "--store", own.url)
        invite = editor.do("invite", editor.folder)[0]["invite"]
        editor.start()
        if not CONTROL:
            first.fail("reset")
        warnings = [it["why"] for it in laptop.do("join", invite, laptop.root / "leads") if "card_uncovered" in it]
        expect(["go back to a backup" in it for it in warnings] == ([] if CONTROL else [True]), f"`join` says {warnings}")
        return f"`join` says {warnings}"
