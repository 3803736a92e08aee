"""The only keeper is revoked, and `store destroyed` waits for a new one. Its hint says to run `cranny keeper on`, which takes "on" for an invite code.

Right: the command that the hint names makes this device a keeper. With CONTROL=1 the user types `cranny lender on` in any case.
"""

import os
import re

from folders import found, join, put
from rig import CONTROL, bar, expect
from vaults import await_vaulted, lend
from world import World


@bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "scan.tif", os.urandom(900_000))
        ana.do("sync")
        ana.start()
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        lend(world, ana)
        await_vaulted(world, ana, 900_000, 200_000)
        ben.do("sync")
        ana.kill()
        ben.do("revoke", "ana", "--since", "now", "--until", "cut-off")
        world.stores[0].fail("refuse")
        text = ben.attempt("store", "destroyed", ben.folder, world.stores[0].url, timeout=25)[2]
        advice = re.findall(r"`cranny (\w+) on", text)
        assert advice, text
        word = "lender" if CONTROL else advice[-1]
        status, _, said = ben.attempt(word, "on", ben.folder, "--kit-file", world.root / "kit")
        expect(status in (0, 75), f"the hint says `cranny {word} on`, which exits {status}: {said[:90]!r}")
        return f"`cranny {word} on` exits {status}"
