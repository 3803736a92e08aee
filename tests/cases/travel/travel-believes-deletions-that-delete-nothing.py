"""Versioning is turned on for a MinIO bucket, and a laptop joins. The owner then turns it off for the space's prefix, as she is advised to.
MinIO now answers 204 to the deletion of an object from that time, and goes on serving it.
`travel` sees its own keys served again, deletes them once more, does not look again, and exits 0.

Right: the command does not succeed, or an earlier backup of the home opens nothing (DV8). CONTROL=1 excludes the prefix from the start.
HOW=passphrase tries the same with `passphrase`.
"""

import os
import shutil

from hosted import ask, crack
from rig import CONTROL, Rig, bar, expect
from servers import ENV, KEY, SECRET, minio, need, s3_url

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status>%s</VersioningConfiguration>"
EXCLUDED = "<ExcludedPrefixes><Prefix>space/</Prefix></ExcludedPrefixes>"


@bar
def check() -> str:
    need("minio", "curl")
    with Rig() as rig, minio(rig.root) as (endpoint, _):

        def keep_versions(but: str) -> None:
            expect(ask(endpoint, (KEY, SECRET), "PUT", "/bar?versioning=", VERSIONING % but)[0] == 200, "set-up: versioning")

        desk, laptop, how = rig.device("desk"), rig.device("laptop"), os.environ.get("HOW", "travel")
        desk.env, laptop.env = dict(ENV), ENV | {"CRANNY_NEW_PASSPHRASE": "five or more random words"}
        desk.do("create", desk.folder, "--store", s3_url(endpoint), "--staleness", "0s")
        keep_versions(EXCLUDED if CONTROL else "")
        desk.start()
        laptop.do("join", desk.field("invite", "invite", desk.folder), laptop.folder)
        desk.stop()
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        keep_versions(EXCLUDED)

        status, _ = laptop.attempt(how, "--timeout", "30s")
        desk.write("sources.txt", b"saved afterwards")
        desk.do("sync")
        documents = crack(backup)["documents"]
        figure = f"`{how}` exits {status}, and the backup reads {len(documents)} documents that were saved afterwards"
        expect(status != 0 or not documents, figure)
        return figure
