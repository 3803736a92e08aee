"""The only admin forgets her passphrase, deletes the home directory, and gets back in with the kit. The download is slow, so she stops it
with Ctrl-C after 20 s. The laptop, which is an admin by then, is taken before it syncs again.

Right: its old card says `cut off` only if the laptop is (CD2). CONTROL=1 lets `recover` end.
"""

import os
import shutil
import signal
import time

from folders import found, put, tree
from rig import CONTROL, REVOKED, bar, expect, wait_until
from world import Device, World, thread


@bar
def check() -> str:
    with World(1) as world:
        laptop = found(world, "laptop", world.stores)
        put(laptop, "film", os.urandom(30_000_000))
        laptop.do("sync")
        card = laptop.do("card", "new")[0]["card"]
        shutil.rmtree(laptop.home)
        shutil.rmtree(laptop.folder)
        laptop.do("init", "laptop", "--member", "owner-of-laptop")
        (kit := world.root / "kit").write_text(world.kit)
        began = world.now()
        if not CONTROL:
            world.bytes_per_s["laptop"] = 100_000
        recovery = thread(lambda: laptop.attempt("recover", "--kit-file", kit, laptop.folder, "--yes", timeout=300))
        if not CONTROL:
            wait_until(lambda: any(it.at > began and it.method == "GET" and it.size > 10**6 for it in world.requests), 60, "the download")
            time.sleep(20)
            laptop.signal(signal.SIGINT)
        recovery.join()
        world.bytes_per_s.clear()
        status, lines, _ = Device(world, "editor").attempt("card", "use", card)
        had = list(tree(laptop))
        is_out, said = laptop.attempt("sync")[0] == REVOKED, lines[-1]["state"]
        figure = f"`card use` exits {status} and says {said}; the laptop is out: {is_out}; it had {had}, and now has {list(tree(laptop))}"
        expect(is_out or said != "cut-off", figure)
        return figure
