"""When a bind mount inside the folder goes away, its files are deleted on every device.

Ana mounts another directory of the same disk at `archive`. Cranny tells mounts by their device
number, so it syncs this one. After a restart without the mount, it publishes the files' deletion.

Right: a mount inside the folder is skipped and listed, and no device deletes a file that no user removed.
CONTROL=1: the mount is a tmpfs.
"""

import rig
from disks import run, unmount
from rig import CONTROL


@rig.bar
def check() -> str:
    rig.need_root()
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        elsewhere, inner = world.root / "elsewhere", ana.folder / "archive"
        elsewhere.mkdir()
        inner.mkdir()
        run("mount", *(["-t", "tmpfs", "tmpfs"] if CONTROL else ["--bind", elsewhere]), inner)
        try:
            ana.write("archive/1998.txt", b"the stories of 1998\n")
            ben.write("archive/notes.txt", b"ben's notes on the archive\n")
            world.settle(ana, ben)
            before = ben.tree()
        finally:
            unmount(inner)
        world.settle(ana, ben)
        figure = f"ben had {sorted(before)}, and now has {sorted(ben.tree())}"
        rig.expect(ben.tree() == before, figure)
        return figure
