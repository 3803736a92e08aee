"""Ana revokes a laptop while her film of 96 MB is on its way up, over a line of 4 MB/s.

`done` comes. The film then stayed queued, while her device downloaded it again and again.

Right: the film is saved within two minutes of `done`. CONTROL=1 revokes before the upload.
"""

import os
import threading
import time
from typing import Any

import rig
from rig import CONTROL, Rig, after, expect

SIZE, RATE = 96 << 20, 4e6


@rig.bar
def check() -> str:
    with Rig() as world:
        ana = world.found("ana")
        world.join(ana, "stolen")
        plain, line = world.store.answer, threading.Lock()

        def answer(*request: Any) -> rig.Answer:
            status, body = plain(*request)
            if (moved := len(body) + len(request[-1])) > 100_000:
                with line:
                    time.sleep(moved / RATE)
            return status, body

        world.store.answer = answer  # type: ignore[assignment]
        ana.start()
        if CONTROL:
            ana.do("revoke", "stolen", "--since", "now")
        ana.write("film.mov", os.urandom(SIZE))
        time.sleep(SIZE / RATE * 0.4)
        if not CONTROL:
            status, _ = ana.attempt("revoke", "stolen", "--since", "now", limit=400)
            expect(status == 0, f"`revoke` exits {status}: {ana.stderr[-300:]!r}")
        deadline = time.monotonic() + 120
        while (state := ana.do("status")[0]["state"]) != "in-sync" and time.monotonic() < deadline and after(1):
            pass
        up, down = (sum(it.size for it in world.store.log if it.method == method) / SIZE for method in ("PUT", "GET"))
        figure = f"{state}, after {up:.1f} times the film up and {down:.1f} down"
        expect(state == "in-sync", figure)
        return figure
