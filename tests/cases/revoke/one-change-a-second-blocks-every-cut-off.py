"""On a store that allows one change a second to a name, deletes included, no revocation ever reaches `cut off`.

Cloud Storage documents that limit (https://cloud.google.com/storage/quotas), and its 429 names "create, update, and
delete". The trial for undeleting puts a new name and deletes it at once. After the 429 it starts again with another name,
so it never ends, and each try leaves an object behind. The limit begins after `create` here. If it holds from the start,
the probe takes half a minute, and says that the credential can bring back deleted objects.

Right: the revocation is done. CONTROL=1 limits only puts.
"""

import time

from hosted import pair
from providers import Bucket
from rig import CONTROL, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, Bucket(latency=0.05) as bucket:
        desk, _ = pair(rig, [bucket.url], ENV)
        bucket.write_gap, bucket.gaps_deletes, began = 1, not CONTROL, time.monotonic()
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "90s")
        states, took = [line["state"] for line in lines if "state" in line], time.monotonic() - began
        litter = sum(body == b"probe" for body in bucket.objects.values())
        expect(
            status == 0,
            f"after {took:.0f} s `revoke` exits {status} at {states[-1:]}, and has left {litter} trial objects: {desk.stderr.strip()}",
        )
        return f"done after {took:.0f} s"
