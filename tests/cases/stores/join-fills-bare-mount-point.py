"""A device that is let in while its drive is away puts every document on the disk under the mount point.

Ben joins with a folder on his encrypted drive. Ana is away, so the request stands. He unmounts the
drive, Ana lets him in, and his next `sync` makes the folder anew and fills it.

Right: a missing folder pauses the space.
CONTROL=1: he is let in before the drive goes away.
"""

import rig
from disks import run, unmount
from rig import CONTROL


@rig.bar
def check() -> str:
    rig.need_root()
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("sources.txt", b"only for an encrypted drive\n")
        ana.do("sync")
        ben, invite = world.device("ben"), ana.field("invite", "invite", ana.folder)
        drive = ben.folder
        ben.folder = drive / "newsroom"
        run("mount", "-t", "tmpfs", "tmpfs", drive)
        try:
            if CONTROL:
                ana.start()
            status, _ = ben.attempt("join", invite, ben.folder, "--timeout", "60s" if CONTROL else "5s")
            rig.expect(status == (0 if CONTROL else rig.NOT_FINISHED), f"setting up: `join` exits {status}")
        finally:
            unmount(drive)
        ana.do("sync")
        status, _ = ben.attempt("sync", "--timeout", "30s")
        figure = f"with the drive away, `sync` exits {status} and leaves {sorted(ben.tree())} under the mount point"
        rig.expect(not ben.tree(), figure)
        return figure
