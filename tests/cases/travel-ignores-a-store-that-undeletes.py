"""`travel` and `passphrase` say that earlier backups open nothing, on a store that the space knows can undelete.

The bucket keeps versions, and `store list` says so. A revocation there holds `cut off` back until the key is cancelled. These two
commands delete the same shares, and exit 0 with no word of that. The key in a backup of the home brings the shares back, and the
backup then reads the space.

Right: a command exits 0 and says nothing of the store only if the backup opens nothing (docs/devices.md). CONTROL=1 keeps no versions.
"""

import re
import shutil

from hosted import ask, crack, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV, KEY, SECRET, minio, s3, s3_url

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def undelete(endpoint: str) -> None:
    listing = ask(endpoint, (KEY, SECRET), "GET", "/bar?versions=")[1].decode()
    for name, version in re.findall(r"<DeleteMarker>.*?<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", listing):
        s3(endpoint, "DELETE", f"/bar/{name}?versionId={version}")


def is_false(command: str) -> bool:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        if not CONTROL:
            expect(s3(endpoint, "PUT", "/bar?versioning=", VERSIONING) == 200, "set-up: no versioning")
        desk, laptop = pair(rig, [s3_url(endpoint)], ENV)
        expect(desk.field("can_undelete", "store", "list") != CONTROL, "set-up: the probe is wrong")
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        laptop.env["CRANNY_NEW_PASSPHRASE"] = "correct horse battery"
        status, lines = laptop.attempt(command)
        said = f"{lines}{laptop.stderr}"
        undelete(endpoint)
        return status == 0 and not re.search("undelete|bring back", said) and bool(crack(backup)["documents"])


@bar
def check() -> str:
    false = [command for command in ("travel", "passphrase") if is_false(command)]
    expect(not false, f"{false} exit 0 with no warning, and an earlier backup reads the documents")
    return "no backup opens anything after a plain success"
