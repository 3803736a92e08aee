"""A laptop is in 30 spaces on three stores that are 3 s stale and 40 ms away, or 300 ms at the 99th percentile. Its card is used.

Right: every space is cut off, and the disk opens none. It prints how long that took, which the stores' 3 s and the lease's 2 s bound below.
"""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, bar, expect, program
from servers import serving

SPACES = [f"s{number}" for number in range(30)]
FAULTS = ["--latency", "40ms", "--latency-p99", "300ms", "--stale", "3s"]


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as servers:
        lab = program("cranny-lab")
        urls = [servers.enter_context(serving(lab, "store", "--listen", "ADDR", "--dir", rig.root / name, *FAULTS)) for name in "abc"]
        laptop, hotel = rig.device("laptop"), rig.device("hotel", init=False)
        del laptop.env["http_proxy"], hotel.env["http_proxy"]

        def create(space: str) -> None:
            laptop.do("create", laptop.folder / space, *(f"--store={url}/{space}" for url in urls), "--staleness", "3s", "--lease", "2s")

        laptop.start()
        with ThreadPoolExecutor(15) as pool:
            list(pool.map(create, SPACES))
        card = laptop.field("card", "card", "new")
        laptop.stop()
        began = time.monotonic()
        states = {line["space"]: line["state"] for line in hotel.do("card", "use", card)}
        seconds = time.monotonic() - began
        expect(states == dict.fromkeys(SPACES, "cut-off"), f"the card says {states}")
        report = json.loads(subprocess.run([lab, "crack", laptop.home], env={}, capture_output=True, check=True).stdout)
        expect(report["spaces"] == len(SPACES) and not report["pickup_opened"] and not report["unanswered"], f"the cracker gets {report}")
        return f"cut off in {len(states)} spaces after {seconds:.2f} s"
