"""`passphrase` takes a 503 to its purge for a store that cannot purge. `status` stops warning, and no `sync` tries again.

Right: the next `sync` with the store up makes an earlier backup worthless, or `status` still warns. CONTROL=1 has no fault.
"""

import shutil
from urllib.parse import urlsplit

from hosted import crack, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV, minio, s3, s3_url
from versions import VERSIONING, Relay, undelete


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (endpoint, _), Relay(urlsplit(endpoint).netloc) as relay:
        desk, laptop = pair(rig, [s3_url(relay.url)], ENV)
        assert s3(endpoint, "PUT", "/bar?versioning=", VERSIONING) == 200
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        laptop.env["CRANNY_NEW_PASSPHRASE"] = laptop.env["CRANNY_PASSPHRASE"] = "correct horse battery"
        relay.refuses = lambda method, target: not CONTROL and "versions" in target
        status, _ = laptop.attempt("passphrase")
        relay.refuses = lambda method, target: False
        laptop.do("sync")
        warns = "without the passphrase" in str(laptop.attempt("status")[1])
        undelete(endpoint)
        read = len(crack(backup)["documents"])
        expect(
            warns or not read, f"`passphrase` exits {status}; after a `sync`, `status` is silent and an earlier backup reads {read} file"
        )
        return "the backup opens nothing, or `status` warns"
