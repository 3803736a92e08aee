"""`cranny attach` on a folder that was emptied deletes its files on every device.

Its help says: "Sync a space's folder again after it was moved, emptied or replaced. Files that are
there are kept, and those that are missing are fetched again. Nothing is deleted on other devices."
Ana empties her folder by mistake with `rm -r folder/*`, which leaves the hidden `.cranny`, and runs
`cranny attach`. Right: Ben keeps his files, and Ana has hers again.
CONTROL=1 empties the folder of `.cranny` too.
"""

import shutil

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        files = {f"desk/story-{n}.txt": b"story %d\n" % n for n in range(12)}
        for path, data in files.items():
            ana.write(path, data)
        world.settle(ana, ben)
        rig.expect(ben.tree() == files, "the files did not arrive")

        shutil.rmtree(ana.folder / "desk")
        if CONTROL:
            shutil.rmtree(ana.folder / ".cranny")
        status, _ = ana.attempt("attach", ana.folder)
        ben.attempt("sync")
        figure = f"`attach` exits {status}; of {len(files)} files ana has {len(ana.tree())} and ben {len(ben.tree())}"
        rig.expect(ben.tree() == files and (status != 0 or ana.tree() == files), figure)
        return figure


rig.bar(check)
