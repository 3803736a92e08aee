"""A reporter deletes the home directory, makes a new one at another path, and is invited again as another member, into another folder.
Later the laptop is taken, and her editor uses the old card.

Right: the card says `cut off` only if the laptop is. CONTROL=1 keeps the home's path.
"""

import shutil

from rig import CONTROL, REVOKED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk, editor = rig.found("desk"), rig.device("editor", init=False)
        laptop = rig.join(desk, "laptop")
        card = laptop.field("card", "card", "new")
        shutil.rmtree(laptop.home)
        if not CONTROL:
            laptop.home = laptop.home.with_name("new-home")
        laptop.do("init", "thinkpad", "--member", "night-desk")
        invite = desk.field("invite", "invite", desk.folder)
        desk.start()
        laptop.do("join", invite, laptop.folder.with_name("another"), "--yes")
        desk.stop()
        laptop.do("sync")
        status, lines = editor.attempt("card", "use", card)
        is_out, said = laptop.attempt("sync")[0] == REVOKED, lines[-1]["state"]
        figure = f"`card use` exits {status} and says {said}; the laptop is out: {is_out}"
        expect(is_out or said != "cut-off", figure)
        return figure
