"""`cut off` and `done` never try one active store's key on the space's other store of the same server.

Two buckets on one MinIO. `main` has the narrow key that `store check` advises. `spare` has a general key, for objects in any bucket
and no listing. Versioning is turned on for `main`, which is harmless with its narrow key. Each key is tried only on its own bucket,
so `revoke` waits for nothing. The laptop's disk has both keys, and a copy that is first used after `done` reads the documents.

Right: it waits for that key's cancellation. CONTROL=1: `spare`'s key is narrow too.
"""

import random
import shutil
from urllib.parse import SplitResult

from hosted import crack, pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, front, minio
from session_keys import curl, keep_versions, narrow, two_buckets, variables


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        main, spare, second = two_buckets(endpoint)
        desk, laptop = pair(rig, [main], variables(narrow(endpoint, "main")))
        desk.env = variables(second)
        desk.do("store", "add", desk.folder, spare, "--staleness", "0s")
        rig.settle(desk, laptop)
        laptop.do("evict", laptop.folder)
        disk = shutil.copytree(laptop.home, rig.root / "disk", ignore=shutil.ignore_patterns("socket"))
        expect(any(second[1].encode() in it.read_bytes() for it in disk.rglob("*") if it.is_file()), "setting up: the disk lacks the key")
        desk.write("sources.bin", random.randbytes(200_000))
        desk.do("sync")
        keep_versions(endpoint, "main")
        desk.do("store", "check", desk.folder)
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")
        states = sorted({line.get("state", "") for line in lines} & {"cut-off", "done"})
        if not states:
            expect(not CONTROL, f"narrow keys hold the revocation up: {desk.stderr}")
            expect("s3://spare" in desk.stderr, f"it does not name the key: {desk.stderr}")
            return "it waits: " + desk.stderr[-300:]

        def with_second_key(method: str, url: SplitResult, _: Headers) -> Answer:
            """The thief's own proxy, which signs each get with the other key on the disk, and names the version."""
            signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", ":".join(second[:2]), "-H", f"x-amz-security-token: {second[2]}"]
            reply = curl(
                *signing, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-w", "%{http_code}", f"{endpoint}{url.path}?versionId=null"
            )
            return (200, reply[:-3]) if (method, reply[-3:]) == ("GET", b"200") else (404, b"<Code>NoSuchKey</Code>")

        with front(endpoint, with_second_key) as proxy:
            ENV["http_proxy"] = proxy
            documents = crack(disk)["documents"]
        figure = f"`revoke` exits {status} with {states}, and a copy of the disk then reads {documents}"
        expect(not documents, figure)
        return figure
