"""A space moves from `main` to `spare`, two buckets of one MinIO. `main` has begun to keep versions, which only `spare`'s key can read.
The laptop deletes its shares there. `revoke` tries no key on `main` and says `cut off`, and an older copy of the disk undeletes its share.

Right: it waits, and names that key. CONTROL=1: `spare`'s key is narrow too.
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
        desk.write("sources.bin", random.randbytes(200_000))
        rig.settle(desk, laptop)
        laptop.do("evict", laptop.folder)
        desk.env = variables(second)
        desk.do("store", "add", desk.folder, spare, "--staleness", "0s")
        rig.settle(desk, laptop)
        disk = shutil.copytree(laptop.home, rig.root / "disk", ignore=shutil.ignore_patterns("socket"))
        keep_versions(endpoint, "main")
        desk.do("store", "remove", desk.folder, main)
        rig.settle(laptop, desk)
        rig.settle(laptop, desk)
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s" if CONTROL else "30s")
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
