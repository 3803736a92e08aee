"""A file that its user deleted comes back, because an admin's compaction repacked it meanwhile.

Ben deletes `keep-0.bin` between two syncs, as on a laptop that is offline. Nobody edits or renames it.
Ana's `cranny compact` (which `run` also does by itself) moves its bytes out of a blob that is mostly
garbage. Ben's next `sync` takes that for an edit, drops his deletion without a word, fetches the file
again and says SAFE. Right: the deletion is saved, and the file is gone everywhere.
CONTROL=1 leaves out the compaction.
"""

import os
import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana", "--history", "1s")
        ben = world.join(ana, "ben")
        old = [f"old-{n}.bin" for n in range(16)]
        for path in ["keep-0.bin", "keep-1.bin", *old]:
            ana.write(path, os.urandom(40_000))
        world.settle(ana, ben)
        for path in old:
            (ana.folder / path).unlink()
        world.settle(ana, ben)
        time.sleep(3)

        (ben.folder / "keep-0.bin").unlink()
        repacked = 0 if CONTROL else ana.field("files_repacked", "compact", ana.folder)
        world.settle(ben, ana)
        state = ben.field("state", "status")
        figure = f"{repacked} files repacked; ben is {state} with {sorted(ben.tree())}; ana has {sorted(ana.tree())}"
        rig.expect(sorted(ben.tree()) == sorted(ana.tree()) == ["keep-1.bin"], figure)
        return figure


rig.bar(check)
