"""The last lender empties its vault under a `limit`, and a device is revoked meanwhile. The move looks for common copies that
are announced and not made yet, and its helpers call those files lost. They are whole in the vault.

Right: nobody is told that saved files are lost. CONTROL=1 revokes once the vault is empty.
"""

import os
import re

import rig
from folders import found, join, put, tree
from vaults import await_vaulted, lend
from world import World, thread

FILES, SIZE = 16, 500_000


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        join(world, ana, "laptop", [], ["--names-only"])
        for number in range(FILES):
            put(ana, f"source{number}", os.urandom(SIZE))
            ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, FILES * SIZE)

        ana.do("limit", ana.folder, "600kB")
        emptying = thread(lambda: ana.attempt("lender", "off", ana.folder, timeout=200))
        rig.wait_until(lambda: rig.after(0.5) and not ana.do("status")[0]["vaulted_bytes"], 60, "setting up: no emptying begins")
        ben.start()
        if rig.CONTROL:
            emptying.join()
        revoking = thread(lambda: ben.attempt("revoke", "laptop", "--since", "now", timeout=200))

        alarms = []
        while rig.after(2) and (emptying.is_alive() or revoking.is_alive()):
            line = ben.attempt("status")[1][0]
            alarms += [(world.now(), line["state"], it) for it in line["warnings"] if re.search(r"\blost\b|no store", it, re.I)]
        last = ben.attempt("status")[1][0]["state"]
        ben.do("follow", ben.folder)
        rig.expect(tree(ben) == tree(ana), "files are lost")
        rig.expect(
            not alarms,
            f"every file is whole, but for {alarms[-1][0] - alarms[0][0]:.0f} s: {alarms[0][1:]}. At the end: {last}" if alarms else "",
        )
    return "no file is called lost"
