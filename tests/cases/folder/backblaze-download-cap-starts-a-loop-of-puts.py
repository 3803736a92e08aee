"""When Backblaze's daily download cap is reached, a running device puts `cranny-store` over and over.

B2 then answers each get with 403 AccessDenied, "Cannot download file, download bandwidth or transaction (Class B) cap
exceeded." Cranny takes that for a missing name, finds its known object missing too, and puts it again. B2 keeps each
put as a version.

Right: an idle device puts at most a few objects in that minute. CONTROL=1 answers 503 instead.
"""

import time

from hosted import pair
from providers import Bucket, s3_error
from rig import CONTROL, Rig, bar, expect
from servers import ENV

WORDS = (
    "Cannot download file, download bandwidth or transaction (Class B) cap exceeded. See the Caps &amp; Alerts page to increase your cap."
)
CAPPED = s3_error(503, "ServiceUnavailable", "Try again.") if CONTROL else s3_error(403, "AccessDenied", WORDS)


@bar
def check() -> str:
    with Rig() as rig, Bucket(latency=0.04) as bucket:
        desk, _ = pair(rig, [bucket.url], ENV)
        desk.start()
        time.sleep(5)
        bucket.refuse, began = (lambda method, name: CAPPED if method == "GET" else None), time.monotonic()
        time.sleep(60)
        seen = bucket.since(began)
        puts = [it for it in seen if it.method == "PUT" and it.name.endswith("cranny-store")]
        expect(len(puts) <= 3, f"{len(puts)} puts of cranny-store among {len(seen)} requests in a minute")
        return f"{len(puts)} puts among {len(seen)} requests"
