"""Ransomware encrypts notes in place and gives them the suffix `.locked`: 15 at first, and the rest 12 s later, which closes the brake.
`deletions --undo` exits 0. It has deleted the first 15 `.locked` files, and has not brought their originals back.

Right: it undoes the whole burst, or fails (CM8). CONTROL=1 encrypts all at once.
"""

import os

import rig
from offices import prose
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for number in range(40):
            ana.write(f"{number}.txt", prose(str(number), 300).encode())
        world.settle(ana, ben)
        whole = ana.tree()
        for part in [range(40)] if CONTROL else [range(15), range(15, 40)]:
            for number in part:
                note = ana.folder / f"{number}.txt"
                note.rename(f"{note}.locked").write_bytes(os.urandom(2000))
            ana.attempt("sync")
            rig.after(12)
        ana.do("deletions", ana.folder, "--undo")
        world.settle(ana, ben)
        wrong = [len(whole.items() ^ device.tree().items()) for device in (ana, ben)]
        rig.expect(wrong == [0, 0], f"`--undo` exits 0, and {wrong} of Ana's and Ben's files are not as before")
        return "all notes are back"
