"""The newsroom's only store is a bucket on Garage, and it has reached its quota of bytes or of objects. A laptop is stolen, and `revoke` stays `pending`.

Garage answers a put that would make the bucket grow with 403 `AccessDenied`, and says "quota" only in the message. Gets and deletions work.

Right: the laptop is cut off, and the store is called full. CONTROL=1 sets no quota, and expects only the cut-off.
"""

import os

from hosted import pair
from rig import CONTROL, FULL, Rig, bar, expect
from servers import garage, s3_url


@bar
def check() -> str:
    for quota in "--max-size 1MB", "--max-objects 1":
        with Rig() as rig, garage(rig.root) as server:
            desk, laptop = pair(rig, [s3_url(server.endpoint)], server.env)
            desk.write("quay.jpg", os.urandom(2_000_000))
            rig.settle(desk, laptop)
            if not CONTROL:
                server.run(f"bucket set-quotas bar {quota}")
            states = [line.get("state") for line in desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "25s")[1]]
            said = desk.stderr.strip()
            is_explained = CONTROL or (FULL.search(said) and "refused the credential" not in said)
            expect("cut-off" in states and is_explained, f"with {quota}, `revoke` says {states}: {said[-330:]}")
    return "the laptop is cut off, and the store is called full"
