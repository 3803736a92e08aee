"""A removed store is cleared, fails one request of the running admin's, and comes back from a backup. `revoke` says `done`.

Right: a store that answers is looked at before any `done`, and by `check --repair`. CONTROL=1 fails no request.
"""

import os
import shutil
import time

import rig
from copies import blobs
from folders import found, join, put, settle
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        old = world.stores[0]
        desk = found(world, "desk", world.stores)
        for number in range(5):
            put(desk, f"{number}.bin", os.urandom(300_000))
        laptop = join(world, desk, "laptop")
        settle(desk, laptop)
        copy, keys = world.root / "copy", world.root / "keys"
        shutil.copytree(laptop.home, copy)
        laptop.crack(copy, "--save-keys", keys)
        backup = old.disk()
        desk.do("store", "remove", desk.folder, old.url)
        settle(desk, laptop, desk)
        desk.start()
        time.sleep(3)
        desk.do("sync")
        if not CONTROL:
            old.fail("reset")
            desk.attempt("sync")
        old.heal(backup)
        time.sleep(25)
        said = states(desk.attempt("revoke", "laptop", "--since", "now", timeout=60)[1])[-1]
        left, report = len(blobs(old)), laptop.crack(copy, "--keys", keys)
        repair = desk.attempt("check", desk.folder, "--repair")[0]
        figure = f"revoke says {said} with {left} blobs on the store; the keys read {report['documents']} documents, {report.get('gains')} gains; `check --repair` exits {repair} and leaves {len(blobs(old))}"
        rig.expect(said == "done" and not left, figure)
        return figure
