"""A reporter takes one space off her laptop with `travel`, and later adds a tablet to that space. The laptop syncs on, and `card check` passes.
When it is taken, the card says `pending` of the space that it had left, however often it is used.

Right: a card that has just passed its check exits 0 (CD3, CD7). CONTROL=1 gives the tablet to a colleague.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, editor, tablet = rig.found("desk"), rig.device("editor", init=False), rig.device("tablet")
        laptop = rig.join(desk, "laptop")
        laptop.do("create", laptop.folder.with_name("own"), "--store", rig.store.url, "--staleness", "0s")
        card = laptop.field("card", "card", "new")
        laptop.do("travel", laptop.folder)
        invite = desk.field("invite", "invite", desk.folder, *([] if CONTROL else ["--member", "owner-of-laptop"]))
        desk.start()
        tablet.do("join", invite, tablet.folder)
        desk.stop()
        rig.settle(tablet, laptop)
        if editor.attempt("card", "check", card)[0] != 0:
            return "`card check` warns"
        status, lines = editor.attempt("card", "use", card)
        expect(status == 0, f"the card passes its check, and then exits {status}: {[it['why'] for it in lines if it.get('why')]}")
        return "the laptop is cut off"
