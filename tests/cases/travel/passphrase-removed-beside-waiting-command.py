"""While a command other than `run` holds the home, anyone at the keyboard can remove the passphrase without knowing it.

Ana's `sync` waits for a store that is out. A passer-by runs `passphrase --remove`, which that process carries out with
no question. From then on her disk opens the space for whoever takes it.

Right: the present passphrase is needed to change or remove it, as it is beside `run`.
CONTROL=1: it is `run` that holds the home.
"""

import subprocess

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.env["CRANNY_NEW_PASSPHRASE"] = "five or more random words"
        ana.do("passphrase")
        known = ana.env | {"CRANNY_PASSPHRASE": ana.env.pop("CRANNY_NEW_PASSPHRASE")}
        world.store.down, asked = True, len(world.store.log)
        argv = ana.argv("run") if CONTROL else ana.argv("sync", "--timeout", "100s")
        ana.daemon = subprocess.Popen(argv, env=known, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        rig.wait_until(lambda: len(world.store.log) > asked, 60, "her command asks the store")
        removal = ana.attempt("passphrase", "--remove")[0]
        ana.stop()
        world.store.down = False
        opening = ana.attempt("sync")[0]
        figure = f"with no passphrase given, `passphrase --remove` exits {removal}, and a later `sync` exits {opening}"
        rig.expect(removal != 0 and opening != 0, figure)
        return figure
