"""A bucket on MinIO begins to keep versions, and reaches its quota. No trial can put an object there, and MinIO marks no deletion of a
missing one. `travel` says that earlier backups open nothing, and the key in a backup removes the delete markers.

Right: the backup opens nothing, or `travel` says that the keys can be brought back. CONTROL=1 keeps no versions, and `travel` succeeds.
"""

import shutil

from hosted import crack, pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV, minio, s3_url
from session_keys import OBJECTS, fill, keep_versions, new_key, variables
from versions import undelete


def play(may_purge: bool) -> None:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        objects: dict[str, object] = {"Effect": "Allow", "Action": OBJECTS, "Resource": ["arn:aws:s3:::bar/*"]}
        desk, laptop = pair(rig, [s3_url(endpoint)], ENV if may_purge else variables(new_key(endpoint, objects)))
        desk.write("sources.txt", b"the sources")
        rig.settle(desk, laptop)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        if not CONTROL:
            keep_versions(endpoint, "bar")
        fill(endpoint, "bar")
        status, _ = laptop.attempt("travel")
        undelete(endpoint)
        documents = crack(backup)["documents"]
        figure = f"`travel` exits {status}, and an earlier backup reads {documents}: {laptop.stderr}"
        if may_purge or CONTROL:
            expect(status == 0 and not documents, figure)
        else:
            expect(status != 0 and "can be brought back" in laptop.stderr, figure)


@bar
def check() -> str:
    for may_purge in True, False:
        play(may_purge)
    return "no backup opens anything, unless `travel` says so"
