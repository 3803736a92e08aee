"""The probe accepts a store that refuses every object over 1 MB, so large files can never be saved there.

Two gateways are tried. One stands before `cranny serve`, answers 413, and adds no Server header (as HAProxy and Traefik
add none): the probe then never tries a large object. The other stands before MinIO and answers as S3 does, with
400 EntityTooLarge: the probe sees the refusal, and heeds only a 413.

Right: a store that rejects an object of 9 MB is refused. CONTROL=1 takes the limits away, and expects the stores to be accepted.
"""

from collections.abc import Callable
from urllib.parse import SplitResult

from hosted import serve
from rig import CONTROL, TOKEN, Answer, Headers, Rig, bar, expect
from servers import front, minio, s3_url


def limit(status: int, body: bytes) -> Callable[[str, SplitResult, Headers], Answer | None]:
    return lambda method, _, headers: (status, body) if not CONTROL and int(headers.get("Content-Length", 0)) > 1 << 20 else None


@bar
def check() -> str:
    too_large = b"<Error><Code>EntityTooLarge</Code><Message>Your proposed upload exceeds the maximum allowed size</Message></Error>"
    with Rig() as rig, serve(rig.root / "plain") as plain, minio(rig.root) as (bucket, env):
        with front(plain, limit(413, b"Request Entity Too Large")) as first, front(bucket, limit(400, too_large)) as second:
            desk = rig.device("desk")
            desk.env = env | {"CRANNY_STORE_TOKEN": TOKEN}
            stores = {"413 before a plain store": first + "/space", "S3's EntityTooLarge": s3_url(second)}
            accepted = [name for name, url in stores.items() if desk.attempt("store", "check", url)[0] == 0]
            expect(len(accepted) == (2 if CONTROL else 0), f"accepted: {accepted}")
            return "as expected"
