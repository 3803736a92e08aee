"""One bad log entry hides all that its author saves afterwards, and `check --repair` cannot mend it.

A bit flips in an entry in the middle of a device's log, on the space's only store. That device still has the entry in
its database. `check` finds the bad copy and says that "every document is whole". `check --repair` exits 75 for ever,
blaming stores "that did not answer". Readers stop at the gap, so the device goes on calling files saved that no
colleague ever gets, and the colleague's `sync` says that it is in step. Exits 0 if, after the repair, a file that was
called saved reaches the colleague. CONTROL=1 flips no bit.
"""

import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        store = world.stores[0]
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        ben.do("sync")
        began = world.now()
        put(ana, "first.txt", b"first")
        ana.do("sync")
        entry = [it.name for it in world.requests if it.method == "PUT" and it.at > began and 200 < it.size < 2000][-1]
        put(ana, "second.txt", b"second")
        ana.do("sync")
        ana.start()
        time.sleep(10)  # the entries have been read back by now
        if not CONTROL:
            disk = store.disk()
            disk[entry] = disk[entry].spoiled()
            store.heal(disk)
        repaired, _, said = ana.attempt("check", "--repair", ana.folder)
        put(ana, "third.txt", b"saved after the repair")
        saved = ana.attempt("sync", timeout=30)[0]
        ben.start()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and tree(ben) != tree(ana):
            time.sleep(1)
        status, lines, _ = ben.attempt("sync", timeout=30)
        figure = (
            f"check --repair exits {repaired}: {said[:70]}\nana's sync exits {saved}; "
            f"ben's exits {status} as {lines[0]['state']} with {sorted(tree(ben))} and warnings {lines[0]['warnings']}"
        )
        rig.expect(saved != 0 or tree(ben) == tree(ana), figure)
        return figure


rig.bar(check)
