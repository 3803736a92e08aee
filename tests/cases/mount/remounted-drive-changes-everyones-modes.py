"""Mounting an exFAT drive with other options changes every file's permissions on every device.

Such a drive keeps no permissions, and shows those of its mount options. Ben's is mounted once with
`umask=022` and then with `umask=0`, as by hand and by the desktop. Cranny takes that for a `chmod` of each
file, so Ana's private file becomes readable by all, and able to run.

Right: the nine permission bits arrive intact, and only users' changes are published.
CONTROL=1: it is mounted again with the same options.
"""

import rig
from drives import join_on, mounted
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write("sources.txt", b"for ana's account only\n")
        ana.write("edited.txt", b"private too\n")
        for name in ana.tree():
            (ana.folder / name).chmod(0o600)
        world.settle(ana, ben)
        rig.expect(ben.tree() == ana.tree(), "setting up: the file did not arrive")
        drive.unmount()
        drive.mount("umask=022" if CONTROL else "umask=0")
        ben.write("edited.txt", b"still private\n")
        world.settle(ben, ana)
        modes = [f"{(ana.folder / name).stat().st_mode & 0o777:o}" for name in ana.tree()]
        figure = f"ana's files had mode 600, and now have {modes}"
        rig.expect(modes == ["600", "600"] and ben.tree() == ana.tree(), figure)
        return figure
