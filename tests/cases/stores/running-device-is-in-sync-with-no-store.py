"""Beside `cranny run`, a device whose only store refuses it stays `in-sync`, while it misses a colleague's saves.

docs/guide/getting-started.md: `NOT UP TO DATE` means "the stores could not be read". docs/guide/large-spaces.md tells
monitoring to read `state`. Right: not `in-sync`, 45 s after a save that it has not seen. CONTROL=1: `run` is stopped.
"""

import time

from rig import CONTROL, Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        ana.write("first.txt", b"1\n")
        ana.do("sync")
        ben.start()
        wait_until(lambda: ben.tree() == ana.tree(), 60, "set-up: the first file")
        answer = rig.store.answer
        rig.store.answer = lambda who, *request: (401, b"") if who == "ben" else answer(who, *request)
        ana.write("second.txt", b"2\n")
        ana.do("sync")
        time.sleep(45)
        if CONTROL:
            ben.stop()
        assert "second.txt" not in ben.tree()
        status, (line, *_) = ben.attempt("status")
        figure = f"`status` exits {status} with state {line['state']} and trouble {line['trouble']}"
        expect(line["state"] != "in-sync", figure)
        return figure
