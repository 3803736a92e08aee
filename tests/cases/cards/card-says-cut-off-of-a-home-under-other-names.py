"""A reporter forgets her passphrase, deletes the home directory, and joins again under another device name and into another folder.
Nothing tells her to make a new card. Later the laptop is taken, and her editor uses the old one.

Right: the card says `cut off` only if the laptop is (CD2). CONTROL=1 keeps the name.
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
        laptop.do("init", "laptop" if CONTROL else "thinkpad", "--member", "owner-of-laptop")
        invite = desk.field("invite", "invite", desk.folder, "--member", "owner-of-laptop")
        desk.start()
        laptop.do("join", invite, laptop.folder.with_name("another"), "--yes")
        desk.stop()
        laptop.do("sync")
        status, lines = editor.attempt("card", "use", card)
        is_out, said = laptop.attempt("sync")[0] == REVOKED, lines[-1]["state"]
        figure = f"`card use` exits {status} and says {said}; the laptop is out: {is_out}"
        expect(is_out or said != "cut-off", figure)
        return figure
