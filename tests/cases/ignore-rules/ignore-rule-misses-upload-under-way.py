"""A file is published long after a rule in `.crannyignore` has named it.

Ana drops a recording into the folder, on a slow link, and two seconds later adds its folder to
`.crannyignore`. Rules "count once they have held still for 0.7 s", and nothing of the file is in the
space yet. But the upload goes on, its manifest is written many seconds later, and Ben gets the file.
Right: a path that is ignored before it is saved never reaches anyone.
CONTROL=1 writes the rule two seconds before the file.
"""

import os
import time

import rig
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        time.sleep(2)
        world.bytes_per_s["ana"] = 80_000

        def record() -> None:
            (ana.root / "private").mkdir()
            (ana.root / "private/source.wav").write_bytes(os.urandom(900_000))
            (ana.root / "private").rename(ana.folder / "private")

        def ignore() -> None:
            (ana.folder / ".crannyignore").write_text("private/\n")

        first, second = (ignore, record) if CONTROL else (record, ignore)
        first()
        time.sleep(2)
        second()
        ruled_at = time.monotonic()
        time.sleep(3)
        rig.expect(not ana.catalogue(), "the file was saved before the rule counted, so this shows nothing")
        while time.monotonic() - ruled_at < 30:
            rig.expect(
                not (ben.folder / "private/source.wav").exists(),
                f"ben got private/source.wav {time.monotonic() - ruled_at:.0f} s after ana's rule",
            )
            time.sleep(0.2)
        return "ben got nothing"


rig.bar(check)
