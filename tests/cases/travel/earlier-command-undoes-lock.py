"""`cranny lock` exits 0, and a command that was started before it unlocks the device again at once.

A script's `sync`, with CRANNY_PASSPHRASE set, waits for a store that is down. Ana locks. The `sync`
starts over under the new daemon, hands it the passphrase, and clears the lock for good.

Right: "Locked. Nothing syncs until `cranny unlock`", and `run` is left with no key.
CONTROL=1 leaves out the waiting `sync`.
"""

import contextlib
import subprocess
import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world, contextlib.ExitStack() as cleanup:
        ana = world.found("ana")
        ana.write("story.txt", b"a story\n")
        ana.do("sync")
        plain = dict(ana.env)
        ana.env |= {"CRANNY_NEW_PASSPHRASE": "correct horse battery", "CRANNY_PASSPHRASE": "correct horse battery"}
        ana.do("passphrase")
        ana.start()
        time.sleep(3)
        ana.do("sync")
        world.store.down = True
        if not CONTROL:
            ana.write("story.txt", b"a longer story\n")
            sync = subprocess.Popen(ana.argv("sync", "--timeout", "60s"), env=ana.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            cleanup.callback(sync.kill)
        time.sleep(4)
        ana.env = plain
        ana.do("lock")
        world.store.down = False
        time.sleep(8)
        status, lines = ana.attempt("ls", ana.folder, "--timeout", "30s")
        figure = f"after `lock`, `ls` with no passphrase exits {status} and lists {[line.get('path') for line in lines]}"
        rig.expect(status != 0, figure)
        return figure
