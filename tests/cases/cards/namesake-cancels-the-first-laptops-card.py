"""A reporter has left her laptop's card with an editor. Her second laptop has the same name, and is told at its join to make a new card or
cancel the old one. She runs `card cancel` there. The first laptop syncs once more, and is taken.

Right: its card cuts it off. CONTROL=1 gives the second laptop another name.
"""

from rig import CONTROL, REVOKED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, editor, second = rig.found("desk"), rig.device("editor", init=False), rig.device("second", init=False)
        first = rig.join(desk, "laptop")
        card = first.field("card", "card", "new")
        second.do("init", "spare" if CONTROL else "laptop", "--member", "owner-of-laptop")
        invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
        desk.start()
        second.do("join", invite, second.folder)
        gaps = [line["why"] for line in second.do("sync") if "card_uncovered" in line]
        expect(CONTROL or any("has none" in it for it in gaps), f"the second laptop, which has no card, is told {gaps}")
        second.do("card", "cancel")
        desk.stop()
        first.do("sync")
        status, lines = editor.attempt("card", "use", card)
        expect(status == 0, f"the first laptop's card exits {status}: {lines}")
        expect(first.attempt("sync")[0] == REVOKED, "the first laptop still syncs")
        return "the first laptop is cut off"
