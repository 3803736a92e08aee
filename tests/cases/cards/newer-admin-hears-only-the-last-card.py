"""An admin is appointed while two laptops are off. Both their cards are used, and the earlier admin stays off.

Right: the newer admin's `sync` revokes both. CONTROL=1: the laptops sync first, and so tell their cards of that admin.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, hotel = rig.found("desk"), rig.device("hotel", init=False)
        desk.start()
        laptops = [rig.join(desk, name) for name in ("first", "second")]
        cards = [laptop.field("card", "card", "new") for laptop in laptops]
        newer = rig.device("newer")
        newer.do("join", desk.field("invite", "invite", desk.folder, "--admin"), newer.folder)
        desk.stop()
        for device in [newer, *laptops] if CONTROL else [newer]:
            device.do("sync")
        for card in cards:
            expect(hotel.field("state", "card", "use", card) == "cut-off", "setting up: a card does not cut off")
        newer.do("sync")
        active = {line["device"] for line in newer.do("devices") if line["state"] == "active"}
        expect(active == {"desk", "newer"}, f"the newer admin has {sorted(active)} as active")
        return "both are revoked"
