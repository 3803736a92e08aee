"""A desktop is revoked from one space, which ends its pairing with a laptop. Its owner pairs the two again.

Right: the space that was held back arrives, and so does a later one.
"""

import offers
import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        desk, laptop, eva = world.found("desk"), world.device("laptop"), world.found("eva")
        offers.pair(desk, laptop)
        eva.start()
        desk.do("join", eva.field("invite", "invite", eva.folder), desk.folder.parent / "eva")
        eva.do("revoke", "desk", "--since", "now")
        desk.attempt("sync")

        def arrives(name: str) -> bool:
            (offers.second_space(world, desk, name) / "note.txt").write_text(name)
            for device in (desk, laptop) * 3:
                device.attempt("sync")
            return f"{name}/note.txt" in laptop.tree()

        rig.expect(not arrives("between"), "the pairing has outlasted the desktop's revocation")
        offers.pair(desk, laptop)
        rig.expect(arrives("later") and "between/note.txt" in laptop.tree(), f"paired again, the laptop has {list(laptop.tree())}")
        return "pairing again restores offers"
