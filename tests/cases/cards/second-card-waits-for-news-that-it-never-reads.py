"""An admin joins a space, makes a card at once, and then another. Only its sponsor runs, and that is still changing the keys.

Right: the second `card new` ends once the sponsor has finished. CONTROL=1 has it sync first.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, ben = rig.found("desk"), rig.device("ben")
        desk.do("create", rig.root / "archive", "--store", rig.store.url, "--staleness", "0s")
        desk.start()
        for space, folder in (desk.folder, ben.folder), (rig.root / "archive", rig.root / "copy"):
            ben.do("join", desk.field("invite", "invite", space, "--admin"), folder)
        if CONTROL:
            rig.settle(desk, ben)
        ben.do("card", "new")
        status, _ = ben.attempt("card", "new", "--timeout", "40s")
        expect(status == 0, f"the second `card new` exits {status}: {ben.stderr[:300]!r}")
        return "the card is replaced"
