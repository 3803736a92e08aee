"""A reporter shares a file of 3 MB with `--follow`. It grows old enough for the vault, and the lender is switched off for the night.

She strikes a name from its end, and `sync` exits 0. Her device has the whole file and runs, and every store is up.
Right: the link shows the save within 30 s. It gives the name for as long as the lender is off.
With CONTROL=1 the lender stays on.
"""

import os

import rig
from folders import found, join, opened, put, stop
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        server = found(world, "server", world.stores)
        server.start()
        ana = join(world, server, "ana")
        ana.start()
        body = os.urandom(3_000_000)  # more than the largest chunk, so the edit always reuses one
        put(ana, "report.pdf", body + b"The source is the deputy mayor.")
        link = ana.do("share", ana.folder / "report.pdf", "--follow")[0]["link"]
        lend(world, server)
        await_vaulted(world, server, len(body), slack=len(body))
        lend(world, server, "1h")
        if not CONTROL:
            stop(server)

        redacted = body + b"The source is withheld."
        put(ana, "report.pdf", redacted)
        ana.do("sync")
        took = rig.wait_until(lambda: rig.after(2) and opened(world, link) == redacted, 45, "the link does not show the save")
    return f"the link shows the save after {took:.0f} s"
