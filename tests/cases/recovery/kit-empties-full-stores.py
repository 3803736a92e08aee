"""The only device is lost while the stores are full of garbage, and nobody raises their quota.

Right: the kit gets in, the lost device is cut off, `compact` frees the garbage, the revocation ends, and every copy that
the recovery gave up for room is made again. CONTROL=1 sets no quota.
"""

import os
import time

import rig
from faults import fill
from folders import found, put, tree
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores, "--history", "1s")
        put(ana, "garbage", os.urandom(9_000_000))
        ana.do("sync")
        (ana.folder / "garbage").unlink()
        put(ana, "recording", os.urandom(3_000_000))
        ana.do("sync")
        for store in [] if CONTROL else world.stores:
            fill(store)
        kit, fresh = world.root / "kit", world.device("fresh")
        kit.write_text(world.kit)
        fresh.do("recover", fresh.folder, "--kit-file", kit)
        rig.expect(tree(fresh) == tree(ana), "the files are not restored")
        said = states(fresh.attempt("revoke", "ana", "--since", "now", timeout=20)[1])
        rig.expect("cut-off" in said or "done" in said, f"revoke says {said}")
        time.sleep(2)
        fresh.attempt("compact", fresh.folder, timeout=40)
        said = states(fresh.attempt("revoke", "ana", "--since", "now")[1])
        rig.expect(said[-1] == "done", f"after `compact`, revoke says {said}")
        fresh.do("sync")
        fresh.do("check", fresh.folder)
        return "recovered, cut off, compacted and whole"
