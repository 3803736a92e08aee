"""`travel` and `passphrase` say that earlier backups open nothing, on a store that the space knows can undelete.

The bucket keeps versions, from the start or only since later. The key in a backup of the home removes every delete marker.

Right: both commands succeed, and the backup opens nothing all the same. CONTROL=1 keeps no versions.
"""

import shutil

from hosted import crack, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV, minio, s3, s3_url
from versions import VERSIONING, undelete


def play(command: str, is_known: bool) -> None:
    with Rig() as rig, minio(rig.root) as (endpoint, _):

        def keep_versions() -> None:
            expect(CONTROL or s3(endpoint, "PUT", "/bar?versioning=", VERSIONING) == 200, "set-up: no versioning")

        if is_known:
            keep_versions()
        desk, laptop = pair(rig, [s3_url(endpoint)], ENV)
        expect(desk.field("can_undelete", "store", "list") == (is_known and not CONTROL), "set-up: the probe is wrong")
        keep_versions()
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        laptop.env["CRANNY_NEW_PASSPHRASE"] = "correct horse battery"
        status, _ = laptop.attempt(command)
        undelete(endpoint)
        expect(not crack(backup)["documents"], f"after `{command}`, an earlier backup reads the documents")
        expect(status == 0, f"`{command}` exits {status}: {laptop.stderr}")
        laptop.env["CRANNY_PASSPHRASE"] = "correct horse battery"
        if command == "passphrase":
            laptop.do("sync")


@bar
def check() -> str:
    for command, is_known in (("travel", True), ("passphrase", True), ("travel", False)):
        play(command, is_known)
    return "no backup opens anything"
