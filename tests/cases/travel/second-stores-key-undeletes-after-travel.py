"""`travel` exits 0 while the key of the space's other bucket, which every backup of the home has, undeletes the pickup.

Right: it fails, as it does when the store's own key can undelete. CONTROL=1: that key is narrow, and it succeeds.
"""

from hosted import pair
from rig import CONTROL, Rig, bar, expect
from servers import minio
from session_keys import keep_versions, narrow, two_buckets, variables


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        main, spare, second = two_buckets(endpoint)
        desk, laptop = pair(rig, [main], variables(narrow(endpoint, "main")))
        desk.env = variables(second)
        desk.do("store", "add", desk.folder, spare, "--staleness", "0s")
        rig.settle(desk, laptop)
        keep_versions(endpoint, "main")
        status, _ = laptop.attempt("--timeout", "40s", "travel", "--yes")
        figure = f"`travel` exits {status}: {laptop.stderr}"
        expect(status == 0 if CONTROL else status == 1 and "STILL OPEN" in laptop.stderr, figure)
        return figure
