"""A `sync` that runs beside `attach` exits 1, "The local disk failed", and advises `cranny forget FOLDER --force`.

Nothing is wrong with the disk: `attach` has closed and reopened the space. Every command is meant to work
beside any other, and unfinished work is status 75. Exits 0 if each of 60 such syncs exits 0 or 75.
CONTROL=1: the other command is `status`.
"""

import subprocess
import time

import rig
from rig import CONTROL, present


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.start()
        wrong = []
        for number in range(60):
            ana.write("story.txt", b"%d" % number)
            with subprocess.Popen(ana.argv("sync"), env=ana.env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as sync:
                time.sleep(number % 6 * 0.01)
                ana.attempt("status" if CONTROL else "attach", ana.folder)
                said = present(sync.stderr).read()
            if sync.returncode not in (0, 75):
                wrong.append(said)
        figure = f"{len(wrong)} of 60 syncs failed outright {wrong[:1]}"
        rig.expect(not wrong, figure)
        return figure


rig.bar(check)
