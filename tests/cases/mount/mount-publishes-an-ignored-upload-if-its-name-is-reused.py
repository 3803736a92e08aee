"""A file that is moved into an ignored folder during its upload from a mount is published, if another file takes its name.

Ben copies an unmasked interview of 15 MB into his mount, on a slow link. He sees the mistake, moves it to `private/`, which he
ignores, and puts the masked one in its place.

Right: "a file is deleted or ignored during its upload: the upload ends". Ana cannot restore the unmasked one.
CONTROL=1 gives the masked one another name.
"""

import os
import time

import rig
from mounts import mounted, need_fuse
from rig import CONTROL, after, expect, wait_until
from world import World

UNMASKED = os.urandom(15_000_000)


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)

        def sent() -> int:
            return sum(it.size for it in world.requests if (it.who, it.method) == ("ben", "PUT"))

        with mounted(world, ana) as (ben, place):
            (ben.folder / ".crannyignore").write_text("private/\n")
            time.sleep(2)
            (place / "private").mkdir()
            ben.do("sync")
            ben.do("limit", ben.folder, "--up", "700kB")
            (file := place / "interview.wav").write_bytes(UNMASKED)
            time.sleep(4)
            file.rename(place / "private" / file.name)
            (place / "masked.wav" if CONTROL else file).write_bytes(b"\0masked")
            before = sent()
            expect(before < 10**7, "setting up: the upload is too fast")
            wait_until(lambda: after(1) and ben.attempt("sync")[0] == 0, 90, "Ben's changes are not saved")
            ana.do("sync")
            sizes = [it.get("size") for it in ana.attempt("history", ana.folder / file.name, "--all")[1]]
            expect(len(UNMASKED) not in sizes, f"it was ignored after {before >> 20} MiB, and Ana's history has all of it")
            return "the space never had it"
