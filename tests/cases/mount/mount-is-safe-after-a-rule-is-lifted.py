"""A file in a mount whose ignore rule is lifted is never saved by `cranny run`, and `status` says `SAFE`.

Ben keeps `embargoed/` back by a rule, and writes a story there. When the embargo ends he takes the rule out. Nothing is sent, however
long `run` goes on, not even after he adds to the story, and `status` says that all is saved and names nothing.

Right: the story is saved within 30 s, as in a folder, or `status` counts it as queued (SV5, SV9). CONTROL=1 lifts the rule first.
"""

import contextlib
import time

import rig
from folders import put
from mounts import mounted, need_fuse
from rig import CONTROL, expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, ".crannyignore", b"*.tmp\n" if CONTROL else b"*.tmp\nembargoed/\n")
            time.sleep(3)
            (place / "embargoed").mkdir()
            (place / "embargoed/story.txt").write_bytes(b"a week of work\n")
            time.sleep(3)
            ben.do("status")
            put(ben, ".crannyignore", b"*.tmp\n")
            time.sleep(5)
            with open(place / "embargoed/story.txt", "ab") as story:
                story.write(b"and its last line\n")
            with contextlib.suppress(rig.Short):
                wait_until(lambda: b"last line" in (ana.folder / "embargoed/story.txt").read_bytes(), 40, "")
                return "the story has arrived"
            said = ben.do("status")[0]
            ana.do("sync")
            told = {key: said[key] for key in ("state", "queued", "skipped", "waiting", "warnings")}
            expect((ana.folder / "embargoed/story.txt").exists(), f"no store has the story 45 s after its rule went; `status`: {told}")
            return "the story has arrived, late"
