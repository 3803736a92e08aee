"""On SeaweedFS the key that the documents call narrow (`Read` and `Write`) can give itself listing, so `done` is false.

SeaweedFS counts setting a bucket's policy (and its versioning) as `Write`. The probe says that the key can neither
list nor undelete, and the revocation is `done` with nothing asked of the user. The key, which lies on the lost
laptop's disk, then sets a policy with one request, lists the space, and fetches every object, also those put after `done`.

Right: `done` waits for the cancellation of such a key, or the key gets nothing. CONTROL=1 leaves that one request out.
"""

import contextlib
import json
import random
import re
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
POLICY = {
    "Version": "2012-10-17",
    "Statement": [{"Effect": "Allow", "Principal": "*", "Action": ["s3:ListBucket"], "Resource": ["arn:aws:s3:::bar"]}],
}


@contextlib.contextmanager
def seaweed(root: Path) -> Iterator[str]:
    need("weed", "curl")
    root.mkdir()
    identities = [
        {"name": key, "credentials": [{"accessKey": key, "secretKey": secret}], "actions": actions}
        for (key, secret), actions in (((KEY, SECRET), ["Admin"]), (NARROW, ["Read:bar", "Write:bar"]))
    ]
    (root / "s3.json").write_text(json.dumps({"identities": identities}))
    port = free_port()
    argv = [
        "weed",
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
        "-master.volumeSizeLimitMB=64",
        "-volume.max=32",
        "-volume.minFreeSpace=0",
        "-s3",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
        "-s3.localSocket=s3.sock",
        "-filer.localSocket=filer.sock",
        f"-s3.port={port}",
        *(f"-{part}.port={free_port()}" for part in ("master", "volume", "filer")),
        *(f"-{part}.port.grpc={free_port()}" for part in ("master", "volume", "filer", "s3")),
    ]
    server, endpoint = (
        subprocess.Popen(argv, cwd=root, env=ENV, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
        f"http://127.0.0.1:{port}",
    )
    try:
        wait_until(lambda: is_listening(port), 90, "weed")
        wait_until(lambda: ask(endpoint, (KEY, SECRET), "PUT", "/bar")[0] in (200, 409), 90, "weed's bucket")
        wait_until(lambda: ask(endpoint, (KEY, SECRET), "PUT", "/bar/first", "x")[0] == 200, 90, "weed's volumes")
        yield endpoint
    finally:
        server.kill()
        server.wait()


@bar
def check() -> str:
    with Rig() as rig, seaweed(rig.root / "weed") as endpoint:
        desk, laptop = pair(rig, [s3_url(endpoint)], ENV | {"AWS_ACCESS_KEY_ID": NARROW[0], "AWS_SECRET_ACCESS_KEY": NARROW[1]})
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")
        if "done" not in {line.get("state") for line in lines}:
            return "`done` waits: " + desk.stderr.strip()[-200:]
        desk.write("after.bin", random.randbytes(200_000))
        desk.do("sync")
        if not CONTROL:
            print("the laptop's key sets a policy: HTTP", ask(endpoint, NARROW, "PUT", "/bar?policy=", json.dumps(POLICY))[0])
            time.sleep(2)
        names = re.findall(r"<Key>(space/[0-9a-f]{40})</Key>", ask(endpoint, NARROW, "GET", "/bar?list-type=2")[1].decode())
        fetched = [name for name in names if ask(endpoint, NARROW, "GET", "/bar/" + name)[0] == 200]
        expect(not fetched, f"after `done`, the laptop's key lists and fetches {len(fetched)} objects")
        return "after `done`, the laptop's key lists nothing"
