"""An operator who is in no space holds three cards. Two are Ana's, whose devices are in different spaces.

Right: `card use --member ana` cuts off both of hers and not Ben's, and the admin's next `sync` revokes them.
"""

from rig import REVOKED, Device, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, operator = rig.device("desk"), rig.device("operator")
        for space in "news", "leads":
            desk.do("create", desk.folder / space, "--store", rig.store.url, "--staleness", "0s")
        desk.start()

        def enter(member: str, name: str, space: str) -> Device:
            device = rig.device(name, init=False)
            device.do("init", name, "--member", member)
            device.do("join", desk.field("invite", "invite", desk.folder / space), device.folder)
            operator.do("card", "hold", device.field("card", "card", "new"))
            return device

        devices = enter("ana", "laptop", "news"), enter("ana", "phone", "leads"), enter("ben", "pc", "news")
        desk.stop()
        states = [line["state"] for line in operator.do("card", "use", "--member", "ana") if "state" in line]
        expect(states == ["cut-off"] * 2, f"the cards say {states}")
        exits = [device.attempt("sync")[0] for device in devices]
        expect(exits == [REVOKED, REVOKED, 0], f"their `sync` exits {exits}")
        desk.do("sync")
        revoked = {line["device"] for line in desk.do("devices") if line["state"] == "revoked"}
        expect(revoked == {"laptop", "phone"}, f"the admin has revoked {revoked}")
        return "both of hers, and no other"
