"""A device is made read-only while its `sync` uploads a file. That `sync` exits 1 and says `stopped`, with no next step.

Nothing has stopped: the next `sync` lists the file as skipped, and exits 0.
Right: the first does so too, or exits 75. CONTROL=1 demotes the device before it syncs.
"""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, NOT_FINISHED, Answer, Headers, Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig, ThreadPoolExecutor() as pool:
        desk = rig.found("desk")
        laptop = rig.join(desk, "laptop")
        rig.settle(desk, laptop)
        answer, uploading, demoted = rig.store.answer, threading.Event(), threading.Event()

        def slow_upload(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if who == "laptop" and len(body) > 100_000:
                uploading.set()
                demoted.wait(60)
            return answer(who, method, name, headers, body)

        rig.store.answer = slow_upload
        laptop.write("interview.bin", random.randbytes(300_000))
        if CONTROL:
            desk.do("role", desk.folder, "laptop", "read-only")
            demoted.set()
        sync = pool.submit(laptop.attempt, "sync", "--timeout", "100s")
        if not CONTROL:
            wait_until(uploading.is_set, 60, "set-up: the upload")
            desk.do("role", desk.folder, "laptop", "read-only")
            demoted.set()
        status, lines = sync.result()
        expect(status in (0, NOT_FINISHED), f"`sync` exits {status}, and says {lines[-1]['state']}: {laptop.stderr.strip()!r}")
        return "the file is skipped, and nothing stops"
