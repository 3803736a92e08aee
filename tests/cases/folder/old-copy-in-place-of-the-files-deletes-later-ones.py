"""Ana deletes her files and puts those of a backup in their place, as `rsync --delete` would. `.cranny` stays.

The old file is held, but what Ben has added since is deleted for everyone, and his rename is undone.

Right: one question covers it all. CONTROL=1: she deletes nothing first.
"""

import backups
import rig
from disks import run
from holds import answer, expect_held
from rig import CONTROL


def restore(option: str, is_running: bool) -> None:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for name in ("story.txt", "draft.txt", "spare.txt"):
            ana.write(name, name.encode())
        world.settle(ana, ben)
        backup = backups.take(ana)
        ben.write("story.txt", b"the finished story\n")
        ben.write("interview.txt", b"the only transcript\n")
        (ben.folder / "draft.txt").rename(ben.folder / "final.txt")
        world.settle(ben, ana)
        later = ben.tree()

        for name in [] if CONTROL else later:
            (ana.folder / name).unlink()
        run("cp", "-a", *backup.glob("*.txt"), ana.folder)
        wanted = later if option == "--undo" else ana.tree()
        if is_running:
            ana.start()
            rig.after(2)
        elif option == "--undo":
            ana.attempt("status")
        world.settle(ana, ben)
        rig.expect(ben.tree() == later, f"before any answer Ben has {sorted(ben.tree())}")
        answer(ana, option, "story.txt", "draft.txt", *([] if CONTROL else ["final.txt", "interview.txt"]))
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() == wanted, f"after {option} Ana has {ana.tree()}, and Ben {ben.tree()}")
        rig.after(11 if is_running else 0)
        (ana.folder / "spare.txt").unlink()
        expect_held(ana)


@rig.bar
def check() -> str:
    for option in ("--undo", "--confirm"):
        for is_running in (False, True):
            restore(option, is_running)
    return "one question covers it all"
