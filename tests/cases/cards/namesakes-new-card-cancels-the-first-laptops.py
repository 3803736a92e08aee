"""A reporter has left her laptop's card with an editor. She gets a second laptop, gives it the same name, joins, and makes a card for it.
The first laptop syncs once more, and is taken.

Right: its card cuts it off, since nobody has cancelled that. CONTROL=1 gives the second laptop another name.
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
        second.do("card", "new")
        desk.stop()
        first.do("sync")
        status, lines = editor.attempt("card", "use", card)
        expect(status == 0, f"the first laptop's card exits {status}: {lines}")
        expect(first.attempt("sync")[0] == REVOKED, "the first laptop still syncs")
        return "the first laptop is cut off"
