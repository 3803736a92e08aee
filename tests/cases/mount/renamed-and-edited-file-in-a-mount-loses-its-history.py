"""A file that is renamed in a mount, and saved by way of a temporary file before the rename has gone out, becomes a new document.

Offline, Ben renames a folder of 25 notes, and then mends a name in each with `sed -i`.

Right: "renames keep the history", and such a save "is the document's next version". Nothing is held as a mass deletion, and Ana has each
note once. HOW=edit-first has the other order. CONTROL=1 edits in place.
"""

import os
import subprocess
import time

import rig
from folders import put, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        for number in range(25):
            put(ana, f"desk/{number}.txt", b"note %d on Mr Smyth\n" % number)
        with mounted(world, ana) as (ben, place):
            agree(ben, place, ana)
            ben.disconnect()
            (place / "diary.txt").write_bytes(b"other work on the train\n")
            time.sleep(8)
            edit = "for it in */*.txt; do echo Smith >>$it; done" if CONTROL else "sed -i s/Smyth/Smith/ */*.txt"
            steps = ["mv desk filed", edit]
            for step in steps[::-1] if os.environ.get("HOW") == "edit-first" else steps:
                subprocess.run(step, shell=True, cwd=place, check=True)
                time.sleep(4)
            ben.reconnect()
            status, _, text = ben.attempt("sync")
            ana.do("sync")
            versions = len(ana.do("history", ana.folder / "filed/0.txt"))
            figure = f"`sync` exits {status} {text[:35]!r}, Ana has {len(tree(ana)) - 1} notes, and one has {versions} versions"
            expect(status == 0 and len(tree(ana)) == 26 and versions > 1, figure)
            return figure
