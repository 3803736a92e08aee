"""Files in a mount stay back if their rule comes while they are queued, and if the folder that holds their rule is renamed."""

import time

import rig
from folders import put, tree
from mounts import error_of, mounted, need_fuse
from rig import expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ben, "story/.crannyignore", b"sources.txt\n")
            time.sleep(2)
            ben.disconnect()
            time.sleep(6)
            (place / "story").mkdir()
            for name in "story/sources.txt", "queued.txt":
                (place / name).write_bytes(b"secret")
            time.sleep(3)
            put(ben, ".crannyignore", b"queued.txt\n")
            error_of(lambda: (place / "story").rename(place / "story-2027"))
            time.sleep(2)
            (place / "note.txt").write_bytes(b"public")
            ben.reconnect()
            wait_until((ana.folder / "note.txt").exists, 60, "the note does not arrive")
            if (place / "story").exists():
                put(ben, "story-2027/.crannyignore", b"sources.txt\n")
                time.sleep(2)
                (place / "story").rename(place / "story-2027")
            for device in ben, ana:
                device.do("sync")
            leaked = [path for path, data in tree(ana).items() if data == b"secret"]
            expect(not leaked, f"Ana has {leaked}")
            return "both stay on the laptop"
