"""A program writes a file on tmpfs through a memory map, Ana syncs, and it writes to the same page again and ends.

That disk stamps at most the first write to a page, so the second is never saved, and `sync` exits 0.

Right: Ben gets the second, and beside `cranny run` also a write to a map that stays open. CONTROL=1: the program does not use the map for that.
"""

import contextlib
import mmap
import os

import rig
from disks import run, unmount
from rig import CONTROL


@rig.bar
def check() -> str:
    rig.need_root()
    with rig.Rig() as world, contextlib.ExitStack() as cleanup:
        ben, ana = world.found("ben"), world.device("ana")
        run("mount", "-t", "tmpfs", "-o", "size=32M", "tmpfs", ana.folder)
        cleanup.callback(unmount, ana.folder)
        invite = ben.field("invite", "invite", ben.folder)
        ben.start()
        ana.do("join", invite, ana.folder)
        ben.stop()
        ana.write("ledger.bin", b"first")
        with open(ana.folder / "ledger.bin", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
            mapped[:] = b"first"
            rig.after(3)  # A stamp that may be a coarse disk's is not trusted while it is young.
            world.settle(ana, ben)
            rig.expect(ben.tree() == {"ledger.bin": b"first"}, f"setting up: Ben has {ben.tree()}")
            if CONTROL:
                os.pwrite(file.fileno(), b"later", 0)
            else:
                mapped[:] = b"later"
        world.settle(ana, ben)
        rig.expect(ben.tree() == {"ledger.bin": b"later"}, f"Ben has {ben.tree()}")
        with open(ana.folder / "ledger.bin", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
            mapped[:] = b"later"
            ana.start()
            ben.start()
            rig.after(3)
            ana.do("sync")
            mapped[:] = b"third"
            rig.wait_until(lambda: ben.tree() == {"ledger.bin": b"third"}, 30, "a write to a map that stays open")
        return "the second write is saved"
