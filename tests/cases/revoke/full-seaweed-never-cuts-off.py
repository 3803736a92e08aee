"""On a full SeaweedFS, a revocation never reaches `cut off`, though the store serves gets and deletes.

SeaweedFS answers a put with 500 InternalError when its disk is full (here: under its own -volume.minFreeSpace). Before
`cut off`, Cranny tries whether the store can undelete, and for that it puts an object. It excuses a failed put only
under the few codes that it knows for "full". So the revocation stays `pending`, and nothing says that the store is full.

Right: `cut off` comes within 30 s, even on a full store (90 s are allowed here). CONTROL=1 leaves the store room.
"""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from hosted import ask, free_port, is_listening, pair
from rig import (
    CONTROL,
    Rig,
    bar,
    expect,
    wait_until,
)
from servers import ENV, KEY, SECRET, need, s3_url

NARROW = "narrow", "narrow-secret"


@contextlib.contextmanager
def seaweed(root: Path, numbers: list[int], min_free: float) -> Iterator[str]:
    """Yields the endpoint. The disk counts as full if less than `min_free` per cent of it is free."""
    need("weed", "curl")
    root.mkdir(exist_ok=True)
    identities = [
        {"name": key, "credentials": [{"accessKey": key, "secretKey": secret}], "actions": actions}
        for (key, secret), actions in (((KEY, SECRET), ["Admin"]), (NARROW, ["Read:bar", "Write:bar"]))
    ]
    (root / "s3.json").write_text(json.dumps({"identities": identities}))
    ports = iter(numbers)
    port = next(ports)
    argv = [
        "weed",
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
        "-master.volumeSizeLimitMB=64",
        "-volume.max=32",
        f"-volume.minFreeSpace={min_free}",
        "-s3",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
        "-s3.localSocket=s3.sock",
        "-filer.localSocket=filer.sock",
        f"-s3.port={port}",
        *(f"-{part}.port={next(ports)}" for part in ("master", "volume", "filer")),
        *(f"-{part}.port.grpc={next(ports)}" for part in ("master", "volume", "filer", "s3")),
    ]
    server, endpoint = (
        subprocess.Popen(argv, cwd=root, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
        f"http://127.0.0.1:{port}",
    )
    try:
        wait_until(lambda: is_listening(port), 90, "weed")
        wait_until(lambda: ask(endpoint, (KEY, SECRET), "PUT", "/bar")[0] in (200, 409), 90, "weed's bucket")
        if not min_free:
            wait_until(lambda: ask(endpoint, (KEY, SECRET), "PUT", "/bar/first", "x")[0] == 200, 90, "weed's volumes")
        wait_until(lambda: ask(endpoint, (KEY, SECRET), "GET", "/bar/first")[0] == 200, 90, "weed's volumes")
        yield endpoint
    finally:
        server.terminate()
        server.wait()


@bar
def check() -> str:
    with Rig() as rig:
        root, ports = rig.root / "weed", [free_port() for _ in range(8)]
        with seaweed(root, ports, 0) as endpoint:
            desk, laptop = pair(rig, [s3_url(endpoint)], ENV | {"AWS_ACCESS_KEY_ID": NARROW[0], "AWS_SECRET_ACCESS_KEY": NARROW[1]})
            rig.settle(desk, laptop)
        with seaweed(root, ports, 0 if CONTROL else 99.9):
            time.sleep(8)
            laptop.do("sync")
            _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "90s")
            expect({"cut-off", "done"} & {line.get("state") for line in lines}, f"still pending after 90 s: {desk.stderr.strip()}")
            return "the laptop is cut off"
