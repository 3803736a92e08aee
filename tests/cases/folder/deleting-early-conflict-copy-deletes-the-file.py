"""Deleting a conflict copy deletes the file itself on colleagues' devices, while one's own edit uploads.

Ana's large edit of `cut.bin` is uploading over a slow link when Ben edits it too. After 8 s his version
is placed beside hers as a conflict copy. She settles it as the documents say, by deleting the copy,
and her laptop goes off before the upload ends. The deletion was published alone: the space and Ben now
have no `cut.bin` at all, though nobody deleted that. Right: Ben has some version of it throughout.
CONTROL=1 lets the upload finish before she deletes the copy.
"""

import time

import rig
from rig import CONTROL, present
from world import World


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.write("cut.bin")
        rig.wait_until(lambda: ben.tree() == ana.tree(), 30, "the first version")
        world.bytes_per_s["ana"] = 100_000
        ana.write("cut.bin", base=30_000_000)
        time.sleep(1)
        ben.write("cut.bin")
        rig.wait_until(lambda: len(ana.names()) == 2, 40, "the conflict copy")
        if CONTROL:
            world.bytes_per_s.clear()
            rig.wait_until(lambda: len(ben.names()) == 2, 90, "the upload")
            time.sleep(3)

        (copy,) = set(ana.names()) - {"cut.bin"}
        ana.delete(copy)
        time.sleep(6)
        ana.kill()
        ben.attempt("sync")
        figure = f"ana has {ana.names()}; ben has {ben.names()} and is {present(ben.status())['state']}"
        rig.expect("cut.bin" in ben.names(), figure)
        return figure


rig.bar(check)
