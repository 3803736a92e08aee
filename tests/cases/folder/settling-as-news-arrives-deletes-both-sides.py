"""Two colleagues settle a conflict for the same side, and the file is deleted for everyone.

Ana deletes the side that has the name, which leaves the name to the other. Ben, under `cranny run`, moves that other side's
conflict copy over the original, and Ana's news reaches him a moment later. His device finds the right bytes under the name, and
takes the missing copy for a deletion of that version.

It is a race with the watcher, so the case has several tries, each with a file of its own.
Right: the side that both chose stays. CONTROL=1 has the news reach Ben three seconds after his move.
"""

import threading
import time

from rig import CONTROL, Answer, Headers, Rig, bar, expect

NAMES = [f"photo{number}.bin" for number in range(8)]


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        for name in NAMES:
            ana.write(name, b"\0first " + name.encode())
        rig.settle(ana, ben)
        for name in NAMES:
            for device in (ana, ben):
                device.write(name, b"\0edited by " + f"{device.name} {name}".encode())
        rig.settle(ana, ben)
        answer, line = rig.store.answer, threading.Event()

        def slow_for_ben(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if who == "ben":
                line.wait()
            return answer(who, method, name, headers, body)

        rig.store.answer = slow_for_ben
        line.set()
        ben.start()
        for name in NAMES:
            ben.do("sync")
            (copy,) = ben.folder.glob(name.replace(".", ".conflict-*."))
            chosen = copy.read_bytes()
            line.clear()
            (ana.folder / name).unlink()
            ana.do("sync")
            time.sleep(2)
            copy.rename(ben.folder / name)
            time.sleep(3 if CONTROL else 0)
            line.set()
            time.sleep(2)
            rig.settle(ben, ana)
            expect(chosen in ana.tree().values() or chosen in ben.tree().values(), "the side that both chose is in no folder")
        return "the side that both chose stays"
