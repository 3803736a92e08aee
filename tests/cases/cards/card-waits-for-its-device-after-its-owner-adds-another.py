"""A reporter's laptop is off while her tablet joins. To its card the tablet may be that laptop, set up anew. A colleague's device cannot be.

Right: `card check` passes after the colleague has joined, fails after the tablet, and the card says `cut off` once the laptop has synced.
"""

from rig import REVOKED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, editor, tablet = rig.found("desk"), rig.device("editor", init=False), rig.device("tablet", init=False)
        laptop = rig.join(desk, "laptop")
        card = laptop.field("card", "card", "new")
        rig.join(desk, "colleague").do("sync")
        editor.do("card", "check", card)
        tablet.do("init", "tablet", "--member", "owner-of-laptop")
        invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
        desk.start()
        tablet.do("join", invite, tablet.folder)
        desk.stop()
        expect(editor.attempt("card", "check", card)[0] != 0, "the card vouches for a laptop that may have been set up anew")
        for device in (laptop, tablet):
            said = device.do("sync")
            expect(all("card_uncovered" not in line for line in said), f"`sync` warns: {said}")
        status, lines = editor.attempt("card", "use", card)
        expect(status == 0 and laptop.attempt("sync")[0] == REVOKED, f"the card exits {status}: {lines}")
        tablet.do("sync")
        return "the laptop is cut off, and the tablet stays"
