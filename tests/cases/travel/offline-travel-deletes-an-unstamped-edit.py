"""A program writes a saved file on tmpfs through a memory map, which no stamp shows. Ana then travels with no store in reach.

Right: `status` does not count 0 unsaved, and `travel --offline` deletes nothing until she gives the files up.
"""

import contextlib
import mmap

import rig
from disks import run, unmount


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
            mapped[:] = b"later"
        world.store.down = True
        _, lines = ana.attempt("status")
        status, said = ana.attempt("travel", "--offline", "--yes")
        rig.expect(ana.tree() == {"ledger.bin": b"later"}, f"the edit is gone: {said}")
        rig.expect(status == 75, f"travel exits {status}: {said}")
        rig.expect(lines[-1]["queued"] != 0, f"status says that nothing waits: {lines}")
        ana.attempt("travel", "--offline", "--yes", "--force", "--delete-unsynced")
        rig.expect(not ana.tree(), "the files that she gave up are still there")
        return "the edit stays until it is given up"
