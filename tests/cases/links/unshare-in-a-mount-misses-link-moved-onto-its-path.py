"""Two drafts are shared. Ben moves the second over the first in a mount, and unshares that name while his editor has it open.

Right: once `unshare` exits 0, no link opens that file. CONTROL=1 syncs between the move and `unshare`.
"""

import rig
from folders import opened
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            story, draft = place / "story.txt", place / "story-v2.txt"
            story.write_bytes(b"The first draft.\n")
            draft.write_bytes(b"A better one.\n")
            links = [ben.do("share", file)[0]["link"] for file in (story, draft)]
            with draft.open("r+b"):
                draft.rename(story)
                if CONTROL:
                    ben.do("sync")
                ben.do("unshare", story)
            story.write_bytes(b"A better one.\nThe source is the deputy mayor.\n")
            ben.do("sync")
            got = [opened(world, link) for link in links]
            expect(got == [None, None], f"after `unshare`, the links give {got}")
            return "no link opens the file"
