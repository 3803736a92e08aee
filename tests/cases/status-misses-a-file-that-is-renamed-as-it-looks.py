"""A program renames an unsaved file again and again, while Ana asks `status`. No `run` is on, so nothing saves it.

Right: `status` never says that all is saved. CONTROL=1 renames nothing.
"""

import threading

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        for number in range(200):
            ana.write(f"d{number % 20}/f{number}", b"%d" % number)
        ana.do("sync")
        ana.write("d7/new-0", b"unsaved")
        stop = threading.Event()

        def rename() -> None:
            number = 0
            while not CONTROL and not stop.wait(0.001):
                (ana.folder / f"d7/new-{number}").rename(ana.folder / f"d7/new-{number + 1}")
                number += 1

        renamer = threading.Thread(target=rename)
        renamer.start()
        try:
            for asked in range(100 if CONTROL else 2000):
                rig.expect(ana.attempt("status")[1][0]["state"] != "in-sync", f"`status` says in-sync at try {asked + 1}")
        finally:
            stop.set()
            renamer.join()
        return "the file always counts as unsaved"
