"""One user, no colleague: a new file is replaced by an old version of the file that had its name.

Ana renames `take.wav` to `take-1.wav` while a program is still writing to it, and makes a new
`take.wav`, as in any rotation of a log or a recording. The rename and the new file go in one save, but
only the new file gets in, since the other keeps changing. The old document thus still claims the name
and wins it. Her new `take.wav` is replaced by the old bytes and becomes a conflict copy, for good and
on every device. Right: the folder stays as she left it.
CONTROL=1 has the program finish writing before the rename.
"""

import threading
import time

import rig
from rig import CONTROL

NEW = b"the second take\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        for text in (b"the first take", b"the first take, longer"):
            ana.write("take.wav", text)
            ana.do("sync")
        ana.start()
        time.sleep(2)

        def record() -> None:
            until = time.monotonic() + 8
            with recording:
                while time.monotonic() < until:
                    recording.write(b"." * 1000)
                    time.sleep(0.002)

        recording = open(ana.folder / "take.wav", "ab", buffering=0)
        recorder = threading.Thread(target=record)
        recorder.start()
        if CONTROL:
            recorder.join()
        (ana.folder / "take.wav").rename(ana.folder / "take-1.wav")
        ana.write("take.wav", NEW)
        recorder.join()
        world.settle(ana)

        files = {path: data[:26] for path, data in sorted(ana.tree().items())}
        rig.expect(files.get("take.wav") == NEW and sorted(files) == ["take-1.wav", "take.wav"], f"ana has {files}")
        return f"ana has {files}"


rig.bar(check)
