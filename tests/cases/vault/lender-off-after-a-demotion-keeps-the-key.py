"""One of two lenders is made a writer, and its owner runs `lender off` there. That exits 0: "this device does not lend".

Later the device is made an admin again. Nobody uses the kit.
Right: it is no lender. It has kept the vault's key and its appointment, so it lends again, and `done` waits for it while it is off.
With CONTROL=1 `lender off` comes before the demotion.
"""

import os

import rig
from folders import found, join, put, stop
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        ben.start()
        join(world, ana, "laptop", [], ["--names-only"])
        put(ana, "archive.pdf", os.urandom(1_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        lend(world, ben)

        if CONTROL:
            ben.do("lender", "off", ben.folder)
        ana.do("role", ana.folder, "ben", "writer")
        if ben.attempt("lender", "off", ben.folder)[0] != 0:
            return "`lender off` says that it has not worked"
        ana.do("role", ana.folder, "ben", "admin")
        ben.do("sync")
        stop(ben)

        lenders = ana.do("status")[0]["lenders"]
        status, _, text = ana.attempt("revoke", "laptop", "--since", "now", timeout=45)
        rig.expect(len(lenders) == 1 and status == 0, f"the lenders are {lenders}, and `revoke` exits {status}: {text[-330:]}")
    return "it lends no more"
