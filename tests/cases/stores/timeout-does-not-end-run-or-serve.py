"""`run --timeout` exits 0, and `serve --timeout` never stops.

Right: as the help says, each stops after that long and exits 75. CONTROL=1 has no trigger to leave out, and checks nothing.
"""

import subprocess

import rig
from folders import found
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        serve = ["serve", "--listen", "127.0.0.1:0", "--dir", str(ana.root / "store")]
        for words in [] if rig.CONTROL else (["run"], serve):
            try:
                status = ana.command("--timeout", "1s", *words).wait(60)
            except subprocess.TimeoutExpired:
                status = None
            rig.expect(status == 75, f"`{words[0]} --timeout 1s` exits {status}")
        return "both exit 75"
