"""A laptop whose home and folder are both restored deletes for everyone the files that the restore has yet to write.

Nothing has changed since Ana's backup. The home and the marker are back when her service starts, and the stories are not.
`run` can tell that the marker is a copy, but since the home is one too, it takes the missing files for deleted.

Right: no device deletes a file that no user removed.
CONTROL=1: only the folder is restored.
"""

import shutil

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for number in range(5):
            ben.write(f"stories/{number}.txt", b"story %d\n" % number)
        world.settle(ben, ana)
        backup, wanted = world.root / "backup", ben.tree()
        run("cp", "-a", ana.folder.parent, backup)

        shutil.rmtree(ana.folder)
        if not CONTROL:
            shutil.rmtree(ana.home)
            run("cp", "-a", backup / "home", ana.home)
        ana.folder.mkdir()
        run("cp", "-a", backup / "folder/.cranny", ana.folder)
        ana.start()
        world.settle(ana, ben)
        during = len(ben.tree())
        run("cp", "-a", backup / "folder/stories", ana.folder)
        world.settle(ana, ben)
        figure = f"ben had {len(wanted)} files, has {during} during the restore, and {len(ben.tree())} after it"
        rig.expect(during == len(wanted) and ben.tree() == wanted, figure)
        return figure
