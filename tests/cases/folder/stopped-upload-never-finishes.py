"""A large transfer that is stopped and started again goes on from where it was, both ways."""

import os
import threading
import time
from typing import Any

from rig import Answer, Rig, after, bar, expect


@bar
def check() -> str:
    size = 96 << 20
    with Rig() as rig:
        a = rig.found("a")
        b = rig.join(a, "b")
        plain, link = rig.store.answer, threading.Lock()

        def answer(*request: Any, **_: Any) -> Answer:  # a 16 MB/s link: the file needs 6.3 s
            status, body = plain(*request)
            if (moved := len(body) + len(request[-1])) > 100_000:
                with link:
                    time.sleep(moved / 16e6)
            return status, body

        a.write("big", os.urandom(size))
        wrong = []
        for device, way in (a, "up"), (b, "down"):
            rig.store.answer, mark = answer, len(rig.store.log)
            runs = [(device.attempt("sync", "--timeout", "4s")[0], after(1.5))[0] for _ in range(4)]
            if 0 not in runs:
                wrong.append(f"{way}: exits {runs}, {sum(q.size for q in rig.store.log[mark:]) >> 20} MiB moved for {size >> 20}")
            rig.store.answer = plain
            device.do("sync")
        expect(a.tree() == b.tree(), "the trees differ")
        expect(not wrong, "; ".join(wrong))
        return "both directions resume"
