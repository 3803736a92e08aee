"""After Ctrl-C in `travel`, the device silently follows nothing: `sync` says SAFE, and new files never arrive.

`travel` unfollows the whole space before it removes the files, and puts that back only on an error.
The user who calls the trip off is left with part of the folder. Exits 0 if the next `sync` brings the
folder back in step, or does not exit 0. CONTROL=1: `travel` is not run.
"""

import os
import signal
import subprocess

import rig
from rig import CONTROL

FILES = 6000


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop = world.join(desktop, "laptop")
        for number in range(FILES):
            desktop.write(f"archive/{number}.txt", b"")
        world.settle(desktop, laptop)
        if not CONTROL:
            with subprocess.Popen(laptop.argv("travel"), env=laptop.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as travel:
                while travel.poll() is None and len(os.listdir(laptop.folder / "archive")) == FILES:
                    pass
                travel.send_signal(signal.SIGINT)
            if travel.returncode == 0:
                return "travel finished before it could be interrupted"
        desktop.write("today.txt", b"written afterwards")
        desktop.do("sync")
        status, lines = laptop.attempt("sync")
        tree = laptop.tree()
        figure = f"sync exits {status} ({lines and lines[0]['state']}); the laptop has {len(tree)} of {FILES + 1} files, today's: {'today.txt' in tree}"
        rig.expect(status != 0 or len(tree) == FILES + 1, figure)
        return figure


rig.bar(check)
