"""`sync` exits 0, and lists nothing as waiting, while followed files wait for a lender that is off.

Ben was off while two files were saved and vaulted. The lender is off now. Ben's stores answer in 200 ms,
so more than 250 ms pass between the folder's pass and the last look of `sync`. That look forgets the wait.
Right: exit status 75, with both files listed as waiting for a lender.
CONTROL=1 leaves the latency out.
"""

import os
import time

import rig
from rig import CONTROL
from vaults import await_vaulted, lend
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ben.do("sync")
        ben.kill()
        (ana.folder / "report.pdf").write_bytes(os.urandom(1_000_000))
        for text in (b"draft", b"final text"):
            (ana.folder / "note").write_bytes(text)
            ana.do("sync")
        lend(world, ana)
        await_vaulted(world, ana, 1_000_000)
        time.sleep(3)
        ana.kill()
        world.latency = lambda: 0.0 if CONTROL else 0.2  # type: ignore[method-assign]
        status, lines, _ = ben.attempt("sync", timeout=90)
        figure = f"`sync` exits {status} with {len(lines[0]['waiting'])} files waiting; ben has {ben.names()} of {ana.names()}"
        rig.expect(status != 0 or ben.names() == ana.names(), figure)
        return figure


rig.bar(check)
