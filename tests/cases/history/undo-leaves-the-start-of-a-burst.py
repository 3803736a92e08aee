"""Ben deletes notes, and has others turned into noise, beside `run`. The first 15 of each go out before the brakes close.

Right: `deletions --undo` brings back the whole of each burst. CONTROL=1 makes each at once.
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
        for name in (f"{folder}/{number}.txt" for folder in ("gone", "noise") for number in range(40)):
            ana.write(name, prose(name, 300).encode())
        world.settle(ana, ben)
        whole = ana.tree()
        ben.start()
        ben.do("sync")
        for part in [range(40)] if CONTROL else [range(15), range(15, 40)]:
            for number in part:
                (ben.folder / f"gone/{number}.txt").unlink()
                ben.write(f"noise/{number}.txt", os.urandom(2000))
            ben.attempt("sync")
        ben.do("deletions", ben.folder, "--undo")
        world.settle(ben, ana)
        lacking = [len(whole.items() - device.tree().items()) for device in (ana, ben)]
        rig.expect(lacking == [0, 0], f"`--undo` exits 0, and Ana and Ben lack {lacking} of their notes")
        return "all notes are back"
