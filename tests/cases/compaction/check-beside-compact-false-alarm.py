"""`cranny check` reports bad copies on sound stores, because an admin is compacting meanwhile.

No store or device fails. Ana replaces 40 files, the history period passes, and she runs `compact` while Ben
runs `check`. The stores are stale for no longer than they declare.

Right: `check` exits 0, or 75 to be run again. Wrong: it exits 1 and says that copies are bad.
CONTROL=1 runs `check` after the compaction. Exits 0 if there is no false alarm.
"""

import os
import time

import rig
from world import World, thread

STALE_S, FILES = 2, 40


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", STALE_S, "--history", "2s")
        ben = world.join(ana, "ben")
        for _ in range(2):
            for number in range(FILES):
                ana.write(f"{number}.bin")
                time.sleep(0.25)
            ana.do("sync")
        time.sleep(4)
        ben.do("sync")
        ben.do("compact", ben.folder)
        sound = ben.do("check", ben.folder)[-1]
        world.degrade(0.03, STALE_S, False)
        answers, working = [], []

        def compact() -> None:
            print("compact:", ana.do("compact", ana.folder))

        if os.environ.get("CONTROL"):
            compact()
            time.sleep(STALE_S + 1)
        for turn in range(8):  # at least one of these reads the blobs while they are being deleted
            working.append(thread(lambda: answers.append(ben.attempt("check", ben.folder))))
            if turn == 7 and not os.environ.get("CONTROL"):
                working.append(thread(compact))
            time.sleep(0.7)
        for one in working:
            one.join()
        time.sleep(STALE_S + 1)
        print("before:", sound, "\nmeanwhile:", [(status, lines[-1]["bad_copies"]) for status, lines, _ in answers])
        print(*{text for *_, text in answers})
        print("afterwards, with no repair:", ben.attempt("check", ben.folder))
        rig.expect(all(status in (0, rig.NOT_FINISHED) for status, *_ in answers), "`check` raised a false alarm")
        return "no false alarm"


rig.bar(check)
