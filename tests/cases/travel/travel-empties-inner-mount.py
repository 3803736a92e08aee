"""`travel --delete-unsynced` wipes another file system that is mounted inside the folder.

Ana has the office's archive drive mounted at `archive`, which Cranny skips. Before a border she clears her laptop,
giving up editors' swap files. Every file on the drive is deleted, and the command never lists them.

Right: an inner mount is skipped and listed, and `travel` "removes from this device, and from no other".
CONTROL=1: the folder holds a symbolic link to the drive instead.
"""

import rig
from disks import run, unmount
from rig import CONTROL


@rig.bar
def check() -> str:
    rig.need_root()
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("story.txt", b"a story\n")
        drive = (world.root if CONTROL else ana.folder) / "archive"
        drive.mkdir()
        if CONTROL:
            (ana.folder / "archive").symlink_to(drive)
        run("mount", "-t", "tmpfs", "tmpfs", drive)
        try:
            (drive / "1998.txt").write_bytes(b"the only copy\n")
            ana.attempt("sync")
            status, _ = ana.attempt("travel", "--force", "--delete-unsynced")
            left = [file.name for file in drive.iterdir()]
        finally:
            unmount(drive)
        figure = f"`travel` exits {status}; the drive holds {left}"
        rig.expect(left == ["1998.txt"], figure)
        return figure
