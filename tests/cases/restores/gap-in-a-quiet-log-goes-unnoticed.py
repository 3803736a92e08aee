"""The only store loses the records of one save in the middle of Ana's log, while Ben is off. Both then start `run`, and nobody saves anything more.
A device is to look beyond the logs' ends when `run` starts (docs/design/repair.md). Yet Ben gets none of the later saves, and both say that all is in step.

Right: a saved write reaches every running device within 30 s (B2), or one of them says that something is wrong. CONTROL=1 loses nothing.
"""

import time

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        ben, reader = join(world, ana, "ben"), join(world, ana, "reader", options=["--names-only"])
        put(ana, "zero.txt", b"zero")
        settle(ana, ben, reader)
        before = set(store.disk())
        put(ana, "first.txt", b"first")
        ana.do("sync")
        new, began = set(store.disk()) - before, world.now()
        reader.do("sync")
        entries = {it.name for it in world.requests if it.who == "reader" and it.at > began and it.name in new}
        for number in range(4):
            put(ana, "second.txt", b"draft %d" % number)
            ana.do("sync")
        time.sleep(10)
        ana.do("sync")
        if not CONTROL:
            store.heal({name: state for name, state in store.disk().items() if name not in entries})
        ana.start()
        ben.start()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and "second.txt" not in tree(ben):
            time.sleep(1)
        syncs = [device.attempt("sync", timeout=30) for device in (ana, ben)]
        said = [(status, lines[0]["state"], lines[0]["warnings"]) for status, lines, _ in syncs]
        figure = f"Ben has {sorted(tree(ben))} of {sorted(tree(ana))}; their syncs say {said}"
        expect("second.txt" in tree(ben) or any(warnings for _, _, warnings in said), figure)
        return figure
