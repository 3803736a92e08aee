"""An indexer reads a colleague's version in a thread that has a name of its own. The user has not seen it by that."""

import subprocess
import sys
import time

import rig
from folders import put
from mounts import agree, mounted, need_fuse
from rig import expect
from world import World

INDEXER = """
import pathlib, threading
def work():
    pathlib.Path("/proc/thread-self/comm").write_text("pool-1")
    assert b"hers" in pathlib.Path("story").read_bytes()
    print("read")
pathlib.Path("/proc/self/comm").write_text("tracker-extract")
threading.Thread(target=work).start()
"""


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "story", b"\0first")
            agree(ben, place, ana)
            put(ana, "story", b"\0hers")
            for device in ana, ben:
                device.do("sync")
            time.sleep(2)
            expect(subprocess.check_output([sys.executable, "-c", INDEXER], cwd=place), "setting up: the indexer")
            subprocess.run("echo Ben > story", shell=True, cwd=place, check=True)
            files = agree(ben, place, ana)
            expect(set(files.values()) == {b"\0hers", b"Ben\n"}, f"a side is gone: {files}")
            return "both are kept"
