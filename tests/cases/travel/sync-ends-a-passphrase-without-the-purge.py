"""`sync` finishes an interrupted `passphrase` and drops its warning, although the bucket has kept the old keys' versions.

Right: `status` warns for as long as an earlier backup opens the space, and a later `sync` ends that.
CONTROL=1: the bucket answers the purge at once.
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
        expect(s3(endpoint, "PUT", "/bar?versioning=", VERSIONING) == 200, "set-up: no versioning")
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        laptop.env["CRANNY_NEW_PASSPHRASE"] = laptop.env["CRANNY_PASSPHRASE"] = "correct horse battery"
        relay.refuses = lambda method, target: True
        assert laptop.attempt("passphrase")[0] == 75
        relay.refuses = lambda method, target: not CONTROL and "versions" in target
        laptop.do("sync")
        warns = "without the passphrase" in str(laptop.attempt("status")[1])
        relay.refuses = lambda method, target: False
        laptop.do("sync")
        expect("without the passphrase" not in str(laptop.attempt("status")[1]), "the warning stays with the store up")
        undelete(endpoint)
        expect(not crack(backup)["documents"], "`status` warns of nothing, and an earlier backup reads the documents")
        expect(warns or CONTROL, "`status` did not warn while the purge was owed")
        return "the next `sync` purges the old keys"
