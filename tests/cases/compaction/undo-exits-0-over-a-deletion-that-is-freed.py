"""`cranny undo` exits 0 and names nothing, although a file that the lost device deleted is past the history and stays deleted.

The lost laptop deletes `ledger.csv`, and moves `tapes.wav` by a copy and a deletion. Ana notices only after the history period.
`exposure` calls both deletions permanent. `undo` says nothing of them, deletes the copy, which was the last one, and exits 0.

Right: `undo` fails if it cannot bring a file back (RV18, CM8), as it does for an edit. CONTROL=1 runs it within the history period.
"""

import time

import rig
from folders import found, join, outlive_history, put, settle, tree
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores, "--history", "1h" if CONTROL else "2s")
        laptop = join(world, ana, "laptop")
        for name in "ledger.csv", "tapes.wav":
            put(ana, name, name.encode())
        settle(ana, laptop)
        time.sleep(2)
        since = int(time.time())
        time.sleep(1)
        put(laptop, "old/interviews.wav", b"tapes.wav")
        for name in "ledger.csv", "tapes.wav":
            (laptop.folder / name).unlink()
        settle(laptop, ana)
        if not CONTROL:
            outlive_history(ana, laptop)
        status, lines, _ = ana.attempt("undo", "laptop", "--since", since)
        files = sorted(tree(ana))
        expect(status != 0 or {"ledger.csv", "tapes.wav"} <= set(files), f"`undo` exits 0 with {lines}, and the folder has {files}")
        return f"`undo` exits {status}, and the folder has {files}"
