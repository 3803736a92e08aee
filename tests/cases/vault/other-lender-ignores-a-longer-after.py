"""A space has two lenders. To need them less often, an admin repeats `lender on` with `--after 1d`, as the guide says.
Her `status` shows that age, but the other lender goes on vaulting at the old one. A file of half a minute then needs a lender.

Right: content younger than `--after` needs no lender, or the command says that the other lender differs. CONTROL=1 sets it on both.
"""

import os
import time

import rig
from folders import found, join, put, stop
from rig import CONTROL
from vaults import lend
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben, reader = join(world, ana, "ben", ["--admin"]), join(world, ana, "reader", [], ["--names-only"])
        for lender in (ana, ben):
            lender.start()
            lend(world, lender)
        _, _, said = ana.attempt("lender", "on", ana.folder, "--kit-file", world.root / "kit", "--after", "1d")
        if CONTROL:
            lend(world, ben, "1d")
        stop(ana)
        stop(ben)
        ben.start()  # so that it has not just heard from the other, and does not defer to it
        put(ben, "young", os.urandom(500_000))
        ben.do("sync")
        time.sleep(30)
        stop(ben)
        reader.do("sync")
        status, _, text = reader.attempt("get", reader.folder / "young", timeout=20)
        rig.expect(status == 0 or "ben" in said, f"with --after 1d, `get` of a new file exits {status}: {text[:100]}")
        return "a young file needs no lender"
