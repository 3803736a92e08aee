"""Ana and Ben both have `cranny run` going, on one store. Ana saves a file. A gateway gives up on her ring of the bell with a 504,
and her second try, with the same bytes, works. Ben gets the file, and rests.

Ana saves another file, and just after its ring the store carries out the first try.
The bell is then as Ben last saw it. His device reads no log and never hears of the file, though the store is up all the time.
Right: Ben has the second file within 30 s of its being saved.
CONTROL=1 drops the put that got the 504.
"""

import collections
import threading
import time

from rig import CONTROL, Answer, Headers, Rig, after, bar, expect, wait_until

PATIENCE = 60


def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        ana.start()
        ben.start()
        ana.write("first.txt", b"first\n")
        wait_until(lambda: "first.txt" in ben.tree(), 60, "the first file")

        def rest() -> str:
            """Waits until Ben polls only his keys and the bell, and returns the name of that."""

            def polled() -> set[str]:
                return {one.name for one in rig.store.log[:] if one.who == "ben" and one.at > time.monotonic() - 8}

            wait_until(lambda: after(1) and len(polled()) <= 2, 70, "Ben's rest")
            asked = collections.Counter(one.name for one in rig.store.log[:] if (one.who, one.method) == ("ben", "GET"))
            return max((one.name for one in rig.store.log[:] if (one.who, one.method) == ("ana", "PUT")), key=lambda name: asked[name])

        bell, answer = rest(), rig.store.answer
        held: list[tuple[Headers, bytes]] = []
        is_due: list[bool] = []
        in_turn = threading.Lock()  # no get falls between the ring and the late put

        def gateway(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if (method, name) == ("PUT", bell) and not held:
                held.append((headers, body))
                return 504, b""
            with in_turn:
                reply = answer(who, method, name, headers, body)
                if (method, name) == ("PUT", bell) and is_due and is_due.pop() and not CONTROL:
                    answer("ana", "PUT", bell, *held[0])
            return reply

        rig.store.answer = gateway
        ana.write("second.txt", b"second\n")
        wait_until(lambda: "second.txt" in ben.tree(), 60, "the second file")
        assert held, "the bell has not rung"
        after(10)
        rest()

        is_due.append(True)
        ana.write("third.txt", b"third\n")
        ana.do("sync")
        saved = time.monotonic()
        while "third.txt" not in ben.tree() and time.monotonic() < saved + PATIENCE:
            after(0.2)
        waited = time.monotonic() - saved
        expect("third.txt" in ben.tree(), f"Ben lacks the file {waited:.0f} s after it was saved, with the store up throughout")
        expect(waited < 35, f"the file took {waited:.0f} s")
        return f"the file came after {waited:.0f} s"


bar(check)
