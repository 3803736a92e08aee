"""One of two lenders is stolen, with the key to the whole vault. An admin revokes it on the other, and runs `exposure` there.

Right: it does not say that the vault was out of that device's reach.
It says "From the vault it was lent 0 files, and could open no other".
With CONTROL=1 the stolen admin never lent, and those words are true.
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
        server = join(world, ana, "server", ["--admin"], ["--names-only"])
        server.start()
        put(ana, "sources.pdf", os.urandom(1_000_000))
        ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        if not CONTROL:
            lend(world, server)
        has_key = "owner-of-server/server" in server.do("status")[0]["lenders"]
        server.kill()
        ana.do("revoke", "server", "--since", "now", timeout=120)

        status, _, said = ana.finish(ana.spawn([rig.program("cranny"), "--home", ana.home, "exposure", "server", "--list"]))
        rig.expect(status == 0, f"`exposure` exits {status}")
        claims = [line.strip() for line in said.splitlines() if "could open no other" in line and " 0 files" in line]
        rig.expect(not (has_key and claims), f"of a stolen lender, `exposure` says {claims}")
    return "what it says of the vault is true"
