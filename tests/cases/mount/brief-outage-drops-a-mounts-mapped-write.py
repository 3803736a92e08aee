"""A write through a memory map in a mount is dropped in silence, if the stores are out when the kernel hands it in.

Online, a program maps a saved film, closes the descriptor as `mmap` allows, and changes a tag at its start. The network goes for five
seconds, in which the program ends with 0. The mount needs the rest of the film before it takes the page, fails to fetch it, and
refuses a write whose author is gone. Then `sync` exits 0, `status` says `SAFE` and nothing of it, and the tag is nowhere.

Right: writes in an outage are queued or refused, never silently dropped (B8, SV2). CONTROL=1 has no outage.
"""

import os
import subprocess
import sys
import time

import rig
from folders import put
from mounts import mounted, need_fuse
from rig import CONTROL, expect, present
from world import World

PROGRAM = """
import ctypes, mmap, os, sys
libc, file = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
start = libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0))
os.close(file)
ctypes.memmove(start, b"Ben's tag", 9)
print("written", flush=True)
sys.stdin.read()
"""


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "film.mov", os.urandom(40_000_000))
        ana.do("sync")
        with mounted(world, ana) as (ben, place):
            program = subprocess.Popen([sys.executable, "-c", PROGRAM, place / "film.mov"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            present(program.stdout).readline()
            if not CONTROL:
                ben.disconnect()
            present(program.stdin).close()
            time.sleep(5)
            ben.reconnect()
            if program.wait(60):
                return "the program was refused"
            status, said = ben.attempt("sync")[0], ben.do("status")[0]
            ana.do("sync")
            is_kept = all((top / "film.mov").read_bytes().startswith(b"Ben's tag") for top in (place, ana.folder))
            expect(is_kept, f"the write is lost; the program and `sync` exit 0 and {status}; `status`: {said['state']}, {said['warnings']}")
            return "the write is saved"
