"""`travel` says that a folder is removed, and forgets it, while the folder's drive is merely not mounted.

Ben's folder is on a second disk of his laptop. His first `travel` leaves an editor's backup of a story, and exits 1. He
runs it again with `--delete-unsynced` after a restart, with that disk not mounted yet. It exits 0, and no later `travel`
looks there. A revoked laptop's first `travel` does the same, and leaves every document.

Right: `travel` exits 0 only if every folder is gone or empty.
CONTROL=1: the disk stays mounted.
"""

import rig
from disks import run, unmount
from rig import CONTROL


@rig.bar
def check() -> str:
    rig.need_root()
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("story.txt", b"a source's name\n")
        ana.do("sync")
        figures, is_right = [], True
        for name in ("ben", "revoked"):
            laptop = world.device(name)
            disk, place = world.root / name / "disk", world.root / name / "mount"
            disk.mkdir()
            place.mkdir()
            run("mount", "--bind", disk, place)
            try:
                laptop.folder = place / "newsroom"
                invite = ana.field("invite", "invite", ana.folder)
                ana.start()
                laptop.do("join", invite, laptop.folder)
                ana.stop()
                laptop.do("sync")
                if name == "ben":
                    laptop.write("story.txt~", b"a source's name\n")
                    rig.expect(laptop.attempt("travel")[0] == 1, "set-up: the first journey leaves nothing")
                else:
                    ana.do("revoke", name)
                    rig.expect(laptop.attempt("sync")[0] == rig.REVOKED, "set-up: it does not know that it is revoked")
                if not CONTROL:
                    run("umount", place)
                status = laptop.attempt("travel", "--delete-unsynced")[0]
            finally:
                unmount(place)
            left = sorted(file.name for file in disk.rglob("story*"))
            figures.append(f"{name}: `travel` exits {status}, and the disk holds {left}")
            is_right &= status != 0 or not left
        rig.expect(is_right, "; ".join(figures))
        return "; ".join(figures)
