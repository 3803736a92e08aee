"""A revocation behind three gateways, of which one has lost its route and gives empty answers."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import SplitResult

from hosted import pair, serve
from rig import DICE, TOKEN, Answer, Headers, Rig, wait_until
from servers import ENV, front

FILES, SPELL = 190, 30


def count_lost(status: int) -> int:
    blobs: set[str] = set()
    armed: list[bool] = []
    until: list[float] = []

    def gateways(method: str, url: SplitResult, headers: Headers) -> Answer | None:
        if not armed and int(headers.get("Content-Length", 0)) > 100_000:
            blobs.add(url.path)
        if armed and not until and url.path in blobs:
            until.append(time.monotonic() + SPELL)
        return (status, b"") if until and time.monotonic() < until[0] and DICE.random() < 1 / 3 else None

    with Rig() as rig, serve(rig.root / "store") as url, front(url, gateways) as door:
        desk, laptop = pair(rig, [door + "/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        desk.do("evict", desk.folder)
        files = {f"interviews/{number}.bin": random.randbytes(110_000) for number in range(FILES)}
        for path, data in files.items():
            laptop.write(path, data)
            laptop.do("sync")
        desk.do("sync")
        armed.append(True)
        wait_until(lambda: not desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")[0], 150, "`done`")
        time.sleep(max(0, until[0] - time.monotonic()))
        desk.attempt("get", desk.folder / "interviews", "--timeout", "60s")
        fetched = desk.tree()
        return sum(fetched.get(path) != data for path, data in files.items())


def survive_lost_routes(*statuses: int) -> str:
    with ThreadPoolExecutor() as pool:
        lost = list(pool.map(count_lost, statuses))
    # A loss is never the failure that a known issue expects.
    assert not any(lost), f"files lost of {FILES}, with the statuses {statuses}: {lost}"
    return "every file survives"
