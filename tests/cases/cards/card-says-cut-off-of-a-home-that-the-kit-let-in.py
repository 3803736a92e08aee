"""The only admin forgets her passphrase, deletes the home directory, and gets back in with the kit. The laptop is taken before it syncs again.

Right: its old card says `cut off` only if the laptop is (CD2). CONTROL=1 has the laptop sync once more.
"""

import shutil

from rig import CONTROL, REVOKED, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, editor = rig.found("laptop"), rig.device("editor", init=False)
        card = laptop.field("card", "card", "new")
        shutil.rmtree(laptop.home)
        laptop.do("init", "laptop", "--member", "owner-of-laptop")
        (kit := rig.root / "kit").write_text(laptop.kit)
        laptop.do("recover", "--kit-file", kit, laptop.folder, "--yes")
        if CONTROL:
            laptop.do("sync")
        status, lines = editor.attempt("card", "use", card)
        is_out, said = laptop.attempt("sync")[0] == REVOKED, lines[-1]["state"]
        figure = f"`card use` exits {status} and says {said}; the laptop is out: {is_out}"
        expect(is_out or said != "cut-off", figure)
        return figure
