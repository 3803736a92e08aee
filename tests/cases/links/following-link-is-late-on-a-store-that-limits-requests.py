"""A store takes five requests a second from a device, which runs, and saves a short note that it has shared with `--follow`.

Right: the link shows the save within 30 s, and the earlier text has left the store. CONTROL=1 sets no limit.
"""

import threading
import time

from rig import CONTROL, Answer, Headers, Rig, after, bar, expect, wait_until

PER_SECOND, BURST = 5, 10


@bar
def check() -> str:
    with Rig() as rig:
        desk, reader, out = rig.found("desk"), rig.device("reader", init=False), rig.root / "out"
        desk.write("note.txt", b"first")
        link = desk.field("link", "share", desk.folder / "note.txt", "--follow")

        def shown() -> bytes:
            out.unlink(missing_ok=True)
            return b"" if reader.attempt("open", link, out)[0] else out.read_bytes()

        expect(shown() == b"first", "setting up: the link does not open")
        earlier = [it.name for it in rig.store.log if it.who == "reader" and it.status == 200][-1]
        desk.start()
        desk.do("sync")
        answer, lock, busy_until = rig.store.answer, threading.Lock(), 0.0

        def limited(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            nonlocal busy_until
            if who == "desk" and not CONTROL:
                with lock:
                    if busy_until > time.monotonic() + BURST / PER_SECOND:
                        return 429, b""
                    busy_until = max(busy_until, time.monotonic()) + 1 / PER_SECOND
            return answer(who, method, name, headers, body)

        vars(rig.store)["answer"] = limited
        desk.write("note.txt", b"second")
        took = wait_until(lambda: after(0.5) and shown() == b"second", 30, "the link shows the save")
        wait_until(lambda: earlier not in rig.store.objects(), 30 - took, "the earlier text leaves the store")
        return f"the link shows the save after {took:.0f} s"
