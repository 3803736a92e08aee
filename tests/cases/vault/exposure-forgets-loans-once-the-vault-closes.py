"""A laptop opens a vaulted file through its mount. The office's server lends it, while the second lender is off.

The server and the laptop are then taken in one raid. The second lender revokes both, and runs `exposure laptop`.
Right: it lists the file as lent, or says that it cannot tell. It says that the laptop "was lent 0 files, and could open no other",
and names the file nowhere: the emptying has deleted the server's ledger unread.
With CONTROL=1 only the laptop is taken.
"""

import os

import rig
from folders import found, join, put, stop
from mounts import mounted, need_fuse
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        server = join(world, ana, "server", ["--admin"], ["--names-only"])
        server.start()
        data = os.urandom(1_000_000)
        put(ana, "sources.pdf", data)
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, len(data))
        lend(world, server)
        with mounted(world, ana) as (laptop, place):
            ana.do("sync")
            stop(ana)
            rig.expect((place / "sources.pdf").read_bytes() == data, "setting up: the laptop cannot read the file")
        server.kill()
        if CONTROL:
            server.start()
        ana.start()
        for lost in [laptop] if CONTROL else [server, laptop]:
            ana.do("revoke", lost.name, "--since", "now", timeout=120)

        report = ana.do("exposure", laptop.name)[0]
        lent, held = report["lent"], report["could_hold"]
        rig.expect(lent is None or "sources.pdf" in [it["path"] for it in lent], f"`exposure` has lent={lent} and could_hold={held}")
    return "the loan is not denied"
