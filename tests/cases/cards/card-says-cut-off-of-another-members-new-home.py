"""A reporter forgets her passphrase, deletes the home directory, and is invited again as another member, into another folder.
Nothing tells her to make a new card. Later the laptop is taken, and her editor uses the old one.

Right: the card says `cut off` only if the laptop is (CD2). CONTROL=1 keeps the member.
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
        member = "owner-of-laptop" if CONTROL else "night-desk"
        laptop.do("init", "thinkpad", "--member", member)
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
