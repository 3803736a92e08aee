"""`cranny restore desk --at T` removes a colleague's later file in another folder, and does not say so.

Ben has moved a draft from `desk` to `published`, and finished it there. Ana takes `desk` back to before
that, with no `--remove-newer`. `published/story.txt` vanishes on every device; the command lists only
`desk/story.txt` as restored. Taking the restore back in the same way (`restore desk --at` the moment
before it) changes nothing. Right: later files go only with `--remove-newer`. At the least the removal
is reported, and the restore can be taken back.
CONTROL=1 has Ben copy the draft and delete the old one, not move it.
"""

import time

import rig
from rig import CONTROL

FINAL = b"ben's finished story\n"


def moment() -> int:
    time.sleep(1.1)
    now = int(time.time())
    time.sleep(1.1)
    return now


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("desk/story.txt", b"draft\n")
        ana.write("desk/notes.txt", b"notes\n")
        ana.write("published/older.txt", b"older\n")
        world.settle(ana, ben)
        then = moment()
        if CONTROL:
            (ben.folder / "desk/story.txt").unlink()
        else:
            (ben.folder / "desk/story.txt").rename(ben.folder / "published/story.txt")
        ben.do("sync")
        ben.write("published/story.txt", FINAL)
        world.settle(ben, ana)
        just_before = moment()

        said = ana.do("restore", ana.folder / "desk", "--at", then)
        ben.do("sync")
        is_kept = ben.tree().get("published/story.txt") == FINAL
        ana.do("restore", ana.folder / "desk", "--at", just_before)
        is_back = ana.tree().get("published/story.txt") == FINAL
        is_told = "published/story.txt" in str(said)
        figure = f"`restore` said {said}; published/story.txt was kept: {is_kept}; is there after taking it back: {is_back}"
        rig.expect(is_kept or is_told and is_back, figure)
        return figure


rig.bar(check)
