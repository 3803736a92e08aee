"""One of three stores is down when a laptop is lost. The admin, who is the only lender, runs `exposure laptop`.

Right: it names what the laptop holds, as it does on any other device. It exits 75 and names nothing, for as long as that store is out.
With CONTROL=1 the admin is no lender.
"""

import os

import rig
from folders import found, join, put
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        put(ana, "sources.pdf", os.urandom(1_000_000))
        ana.do("sync")
        join(world, ana, "laptop").do("sync")
        if not CONTROL:
            lend(world, ana)
            await_vaulted(world, ana, 1_000_000)

        world.stores[2].fail("reset")
        status, lines, text = ana.attempt("exposure", "laptop", timeout=30)
        named = [path for line in lines for path in line.get("could_hold", [])]
        rig.expect("sources.pdf" in named, f"`exposure` exits {status} and names nothing: {text[-200:]}")
    return "it names the file"
