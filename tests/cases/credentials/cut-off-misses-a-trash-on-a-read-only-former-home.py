"""A space moves from `main` to `spare`, two buckets of one MinIO. `main` has begun to keep versions, which only `spare`'s key can read.
The laptop deletes its shares there. `main` is then made read-only, `revoke` says `cut off`, and an older copy of the disk undeletes its share.
The same happens if `main` has reached its quota instead, so that no trial can put an object there.

Right: it waits, or `cut off` names that store as an exception. CONTROL=1 leaves `main` writable, and makes `spare`'s key narrow too.
"""

import random
import shutil
from urllib.parse import SplitResult

from hosted import crack, pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, front, minio
from session_keys import curl, fill, keep_versions, narrow, two_buckets, variables


def play(is_full: bool) -> str:
    is_read_only = False

    def policy(method: str, url: SplitResult, _: Headers) -> Answer | None:
        is_denied = is_read_only and method != "GET" and url.path.startswith("/main/")
        return (403, b"<Error><Code>AccessDenied</Code></Error>") if is_denied else None

    with Rig() as rig, minio(rig.root) as (endpoint, _), front(endpoint, policy) as door:
        main, spare, second = two_buckets(endpoint)
        main, spare = main.replace(endpoint, door), spare.replace(endpoint, door)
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
        is_read_only = not CONTROL and not is_full
        if is_full and not CONTROL:
            fill(endpoint, "main")
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--until", "cut-off", "--timeout", "110s")
        states = sorted({line.get("state", "") for line in lines} & {"cut-off", "done"})
        if not states:
            return "it waits: " + desk.stderr[-300:]
        exceptions = [it for line in lines if line.get("state") == "cut-off" for it in line["spaces"][0].get("exceptions", [])]
        if any(main in it for it in exceptions):
            return f"`cut off` leaves out that {exceptions}"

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
            del ENV["http_proxy"]
        figure = f"`revoke` exits {status} with {states}, and a copy of the disk then reads {documents}"
        expect(not documents, figure)
        return figure


@bar
def check() -> str:
    return f"{play(False)}\n{play(True)}"
