"""A link goes on if another file is moved over its own in a mount, and is edited by way of a temporary file before that is saved.

Ben has sent `out.txt` to a ministry. On a train he moves a memo for his lawyer over it, and mends a word with `sed -i`.
Back online he shares that, to send the lawyer a link. HOW=new has him delete the file, and write the memo there later.

Right: the first link "stops, as for a deletion", and the new file gets a new one. The ministry never reads the memo.
CONTROL=1 leaves the edit out.
"""

import os
import subprocess
import time

import rig
from folders import opened
from mounts import mounted, need_fuse
from rig import CONTROL, expect
from world import World

MEMO = b"for teh lawyer only\n"


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (place / "out.txt").write_bytes(b"questions for the ministry\n")
            (place / "memo.txt").write_bytes(MEMO)
            ben.do("sync")
            first = ben.do("share", place / "out.txt")[0]["link"]
            ben.disconnect()
            (place / "diary.txt").write_bytes(b"other work on the train\n")
            time.sleep(8)
            if os.environ.get("HOW") == "new":
                (place / "out.txt").unlink()
                time.sleep(8)
                (place / "out.txt").write_bytes(MEMO)
            else:
                (place / "memo.txt").rename(place / "out.txt")
            time.sleep(8)
            if not CONTROL:
                subprocess.run(["sed", "-i", "s/teh/the/", place / "out.txt"], check=True)
            time.sleep(5)
            ben.reconnect()
            ben.do("sync")
            ben.attempt("share", place / "out.txt")
            expect(b"lawyer" not in (opened(world, first) or b""), "the ministry's link shows the memo")
            return "the first link does not show the memo"
