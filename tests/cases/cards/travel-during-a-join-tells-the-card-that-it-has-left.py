"""A laptop with a card is waiting to join a second space, and `travel` removes that. Its backups hold the invite, which is not spent.

Right: the card does not say `cut off` of that space, since the invite still lets in. CONTROL=1 lets the join end first, and it must.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        editor, laptop, hotel = rig.found("editor"), rig.found("laptop"), rig.device("hotel", init=False)
        card, second = laptop.field("card", "card", "new"), rig.root / "second"
        laptop.attempt("join", editor.field("invite", "invite", editor.folder), second, "--timeout", "8s")
        if CONTROL:
            rig.settle(editor, laptop)
        laptop.attempt("travel", second, "--yes")
        status, lines = hotel.attempt("card", "use", card)
        said = [line["state"] for line in lines if line.get("space") == "second"]
        expect(said, f"setting up: the card knows nothing of the join: {lines}")
        expect((said[-1] == "cut-off") == (status == 0) == CONTROL, f"the card exits {status}, and says {said}")
        return f"the card says {said[-1]}"
