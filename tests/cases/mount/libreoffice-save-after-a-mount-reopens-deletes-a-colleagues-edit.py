"""Ben has a story open in LibreOffice. His mount closes and opens again, as at a restart of `run` or a sleep. Ana saves an edit, and then he saves.

The mount has forgotten that his program has the older version open, so the reading that begins each save counts as seeing hers.
The calls are those of `libreoffice-save-in-a-mount-deletes-a-colleagues-edit`. LibreOffice itself was not tried.

Right: her version is still in some file. CONTROL=1 leaves the restart out.
"""

import contextlib
import os

import rig
from folders import put, stop, tree
from mounts import agree, is_mounted, mounted, need_fuse
from rig import CONTROL, expect, prepare
from world import World

FIRST, HERS, HIS = b"PK first", b"PK first, and Ana's interview", b"PK first, and Ben's"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "story.odt", FIRST)
            agree(ben, place, ana)
            story, spare = place / "story.odt", place / "lu207562boke.tmp"
            document = os.open(story, os.O_RDWR)
            expect(os.pread(document, 100, 0) == FIRST, "setting up: he opens the story")
            if not CONTROL:
                stop(ben)
                ben.start()
                prepare(lambda: is_mounted(place), "the mount is not back")

            put(ana, "story.odt", HERS)
            for device in ana, ben:
                device.do("sync")
            prepare(lambda: story.stat().st_size == len(HERS), "her version")

            story.read_bytes()
            with contextlib.suppress(OSError):
                os.close(document)
            spare.write_bytes(HIS)
            os.close(os.open(story, os.O_RDWR))
            spare.rename(story)
            agree(ben, place, ana)
            expect(HERS in tree(ana).values(), f"Ana's edit is gone: everyone has {tree(ana)}")
            return "both sides are kept"
