"""Beside a `cranny run` of the first release, the new program's `passphrase` exits 0 and leaves old backups open.

The program is replaced while its service runs, as a package upgrade does. Commands are handed to that older process,
with no word of it, since both give the same release number. So the admin's `sync` exits 0 without upgrading the space, and
`passphrase` exits 0 without making earlier copies of the home worthless, then or after the service is restarted.
Exits 0 if `passphrase` fails or warns, or the backup opens nothing. CONTROL=1 restarts the service first.
"""

import time

import rig
from folders import put, stop, tree, use_program
from rig import CONTROL
from world import Device, World


def check() -> str:
    with World(3) as world:
        ana = Device(world, "ana")
        use_program(ana, rig.release(1))
        ana.do("init", "ana")
        ana.do("create", ana.folder, *(word for store in world.stores for word in ("--store", store.url)), "--staleness", "0s")
        ana.do("sync")
        backup = ana.backup("early")
        ana.start()
        time.sleep(2)
        use_program(ana, rig.program("cranny"))
        if CONTROL:
            stop(ana)
            ana.start()
            time.sleep(2)
        ana.attempt("sync")
        ana.env |= {"CRANNY_NEW_PASSPHRASE": "five or more random words", "CRANNY_PASSPHRASE": "five or more random words"}
        status, _, warning = ana.attempt("passphrase")
        if status != 0 or warning:
            return f"passphrase exits {status}: {warning}"
        stop(ana)
        put(ana, "later.txt", b"saved after the passphrase was set")
        ana.do("sync")
        ana.restore(backup)
        del ana.env["CRANNY_PASSPHRASE"]
        status = ana.attempt("sync", timeout=30)[0]
        figure = f"passphrase exits 0 with no warning; the backup's sync exits {status} with {sorted(tree(ana))}"
        rig.expect("later.txt" not in tree(ana), figure)
        return figure


rig.bar(check)
