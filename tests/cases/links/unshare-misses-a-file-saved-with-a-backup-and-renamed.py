"""Ana shares `story.txt`, edits it with `sed -i.bak`, and renames it before that is saved. She runs `unshare` on the new name.

Right: the link ends, or `unshare` fails and names it. CONTROL=1 syncs before the rename.
"""

import subprocess

import rig
from folders import found, opened, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"".join(b"line %d of the story\n" % number for number in range(20)))
        link = ana.do("share", ana.folder / "story.txt")[0]["link"]
        subprocess.run(["sed", "-i.bak", "1d", "story.txt"], cwd=ana.folder, check=True)
        if CONTROL:
            ana.do("sync")
        (ana.folder / "story.txt").rename(ana.folder / "final.txt")
        status, lines, text = ana.attempt("unshare", ana.folder / "final.txt")
        expect(status or opened(world, link) is None, f"`unshare` exits 0 with {lines}, and the link still opens")
        return text or "the link has ended"
