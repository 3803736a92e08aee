"""A vaulted file cannot be read in a mount while its lender sleeps. Soon after the lender has woken, it can."""

import os
import time

import rig
from folders import found, put
from mounts import error_of, mounted, need_fuse
from rig import expect
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        put(ana, "sources.pdf", data := os.urandom(1_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, len(data))
        with mounted(world, ana) as (_, place):
            ana.freeze()
            expect(error_of((file := place / "sources.pdf").read_bytes), "setting up: it needs no lender")
            ana.thaw()
            woken = time.monotonic()
            while error_of(file.read_bytes):
                expect(time.monotonic() < woken + 8, "it still gives an I/O error after 8 s")
                time.sleep(0.2)
            expect(file.read_bytes() == data, "it has other bytes")
            return f"it is read after {time.monotonic() - woken:.1f} s"
