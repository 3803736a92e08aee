"""With a lender, one full store of three keeps a revocation from ever reaching `moved`.

A laptop has fetched a vaulted file and is revoked. One store has no room for a second copy of the file, and
the other two have. The lender insists on three new copies before it deletes the old ones, which would make
the room. So the stolen keys keep their reach for good, though a lender runs and every store answers.

Right: "`moved` comes if a lender is up". With no lender the same move finishes, on two copies.
CONTROL=1: the same stores and the same revocation, with no lender.
"""

import os
import time

import rig
from faults import fill
from folders import put
from rig import CONTROL
from vaults import await_vaulted, join, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        laptop = join(world, ana, "laptop", "--names-only")
        put(ana, "archive", os.urandom(3_000_000))
        ana.do("sync")
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 3_000_000)
        laptop.do("sync")
        laptop.do("get", laptop.folder / "archive")
        time.sleep(3)
        laptop.kill()
        fill(world.stores[1], room=200_000)
        status, lines, _ = ana.attempt("revoke", "laptop", "--since", "now", "--until", "moved", timeout=90)
        rig.expect(status == 0, f"after 90 s `revoke --until moved` exits {status}, at {lines[-1].get('state')}")
    return "the revocation reached `moved`"
