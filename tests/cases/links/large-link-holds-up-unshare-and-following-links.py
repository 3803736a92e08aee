"""While one large file is copied for a link, `unshare` of another file does nothing, and following links stand still.

One lock covers every link for the whole copy, so the request is not even saved for another keeper. A 1 GiB film on a home line takes
many minutes. Each of Ana's requests moves 1 MB/s by itself here, so nothing waits for the line.

Right: no `unshare` is pending after 30 s, and a following link shows a save within 30 s. CONTROL=1: the film is saved, not shared.
"""

import os
import time

import rig
from folders import found, opened, put
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        for name, data in ("news", b"first"), ("sources", b"Ms Rao"), ("film", os.urandom(100 << 20)):
            put(ana, name, data)
        ana.do("sync")
        following = ana.do("share", ana.folder / "news", "--follow")[0]["link"]
        mistaken = ana.do("share", ana.folder / "sources")[0]["link"]
        ana.start()
        time.sleep(2)
        world.bytes_per_s["ana"] = 1e6
        if CONTROL:
            put(ana, "film", os.urandom(100 << 20))
        else:
            ana.command("share", ana.folder / "film")
        time.sleep(6)
        put(ana, "news", b"second")
        status, _, text = ana.attempt("unshare", ana.folder / "sources", timeout=50)
        for _ in range(0 if status else 30):
            if opened(world, following) == b"second":
                break
            time.sleep(1)
        shown = opened(world, mistaken), opened(world, following)
        figure = f"`unshare` exits {status} {text[:60]!r}; its link gives {shown[0]!r}, and the following link {shown[1]!r}"
        expect(shown == (None, b"second"), figure)
        if not CONTROL:
            status, _, text = ana.attempt("unshare", ana.folder / "film", timeout=120)
            expect(status == 0, f"`unshare` of the film itself exits {status}: {text}")
        return figure
