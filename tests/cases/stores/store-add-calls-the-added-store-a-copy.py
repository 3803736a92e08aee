"""`store add` exits 1, and calls a store "a copy" of the space's, if that very store is added while the command probes it.

Two admins add one new store, and Ben's link to it is slow. A command that is run again while its first try is being finished meets the same.
Its hint, to add another path on that server, would give the space one server twice.

Right: it exits 0, as it does a moment later, or 75. CONTROL=1 has Ben begin after Ana has finished.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, NOT_FINISHED, Answer, Headers, Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig, ThreadPoolExecutor() as pool:
        old, new = rig.store.parts(2)
        ana, ben = rig.device("ana"), rig.device("ben")
        ana.do("create", ana.folder, "--store", old, "--staleness", "0s")
        ana.start()
        ben.do("join", ana.field("invite", "invite", ana.folder, "--admin"), ben.folder)
        ben.start()
        answer, probing, added = rig.store.answer, threading.Event(), threading.Event()

        def slow_for_ben(who: str, method: str, name: str, headers: Headers, body: bytes) -> Answer:
            if who == "ben" and name.startswith("/s1/") and not probing.is_set():
                probing.set()
                added.wait(60)
            return answer(who, method, name, headers, body)

        rig.store.answer = slow_for_ben
        if CONTROL:
            added.set()
            ana.do("store", "add", ana.folder, new, "--staleness", "0s")
        second = pool.submit(ben.attempt, "store", "add", ben.folder, new, "--staleness", "0s", "--timeout", "100s")
        wait_until(probing.is_set, 60, "set-up: Ben's probe")
        ana.do("store", "add", ana.folder, new, "--staleness", "0s")
        added.set()
        status, _ = second.result()
        expect(status in (0, NOT_FINISHED), f"`store add` exits {status}: {ben.stderr.replace(new, 'URL').strip()!r}")
        return "the second `store add` agrees with the first"
