"""A program changes a large file through a memory map, of which the mount has fetched only the start. The laptop is locked offline."""

import os
import subprocess
import sys

import rig
from folders import put
from mounts import agree, is_mounted, mounted, need_fuse
from rig import expect, present, wait_until
from world import World

SOUND = os.urandom(40 << 20)

PROGRAM = """
import mmap, os, sys
pages = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
pages.madvise(mmap.MADV_RANDOM)
pages[5000:5003] = b"tag"
print("written", flush=True)
sys.stdin.read()
"""


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "take.wav", SOUND)
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            argv = [sys.executable, "-c", PROGRAM, str(place / "take.wav")]
            with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
                expect(present(program.stdout).readline(), "setting up: the program cannot write")
                ben.disconnect()
                ben.do("lock")
            ben.reconnect()
            ben.do("unlock")
            wait_until(lambda: is_mounted(place), 60, "the mount is not back")
            tagged = SOUND[:5000] + b"tag" + SOUND[5003:]
            expect((place / "take.wav").read_bytes() == tagged, "the mount has lost the write")
            expect(agree(ben, place, ana) == {"take.wav": tagged}, "the space lacks the write")
            return "the write is kept"
