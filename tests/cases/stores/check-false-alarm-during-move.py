"""`check` exits 1 with "some copies are bad" while `store remove` moves data, though no store has failed.

The stores keep their declared staleness of one second, and lose nothing. A move deletes each blob's old copies once
the new ones are in place. `check` judges a blob by the oldest epoch in which it finds any copy, so it counts those that
were deleted on purpose as missing. Exits 0 if no `check` reports a bad copy. CONTROL=1 removes no store.
"""

import os
import threading
import time

import rig
from folders import join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(4) as world:
        ana = world.found("ana", 1)
        ben = join(world, ana, "ben", options=["--names-only"])
        for number in range(6):
            put(ana, f"{number}.bin", os.urandom(200_000))
            ana.do("sync")
        time.sleep(3)
        world.degrade(0.01, 1, False)
        ben.start()
        alarms, is_over = [], threading.Event()

        def keep_checking() -> None:
            while not is_over.is_set():
                status, lines, _ = ben.attempt("check", ben.folder)
                alarms.extend(lines if status == 1 else [])

        checkers = []
        for _ in range(3):
            checkers.append(threading.Thread(target=keep_checking))
            checkers[-1].start()
            time.sleep(0.7)
        for store in world.stores[:2]:
            time.sleep(10) if CONTROL else ana.do("store", "remove", ana.folder, store.url, timeout=120)
        is_over.set()
        for checker in checkers:
            checker.join()
        time.sleep(2)
        figure = f"{len(alarms)} checks failed, as {alarms[:1]}; with no repair, the next exits {ben.attempt('check', ben.folder)[0]}"
        rig.expect(not alarms, figure)
        return figure


rig.bar(check)
