"""A laptop with a card asks to join a space, and the invite is cancelled while it waits. It gives that up, syncs, and is taken.

Right: the card does not go on waiting for that join, and exits 0.
"""

from rig import Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, editor, hotel = rig.found("laptop"), rig.found("editor"), rig.device("hotel", init=False)
        card, leads = laptop.field("card", "card", "new"), laptop.folder.with_name("leads")
        invite = editor.field("invite", "invite", editor.folder)
        laptop.attempt("join", invite, leads, "--timeout", "2s")
        expect(hotel.attempt("card", "check", card)[0], "the card covers a join that still waits")
        editor.do("invite", editor.folder, "--cancel", editor.field("id", "invite", editor.folder, "--list"))
        expect(laptop.attempt("join", invite, leads)[0] == 1, "setting up: the join is not refused")
        laptop.do("sync")
        status, lines = hotel.attempt("card", "use", card)
        expect(status == 0, f"the card exits {status}: {lines}")
        return "the card cuts the laptop off"
