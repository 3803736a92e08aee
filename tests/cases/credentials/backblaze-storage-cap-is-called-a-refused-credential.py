"""A Backblaze account that has reached its storage cap is reported as refusing the credential.

Through S3, B2 then answers each put with 403 AccessDenied, "Cannot upload files, storage cap exceeded." A free account
does so at 10 GB. Cranny sends the user to the key's policy, and uses none of its ways of working on a full store.

Right: the store is called full. CONTROL=1 answers QuotaExceeded, as Ceph does.
"""

from hosted import pair
from providers import Bucket, s3_error
from rig import CONTROL, FULL, Rig, bar, expect
from servers import ENV

CAPPED = s3_error(
    403,
    "QuotaExceeded" if CONTROL else "AccessDenied",
    "Cannot upload files, storage cap exceeded. See the Caps &amp; Alerts page to increase your cap.",
)


@bar
def check() -> str:
    with Rig() as rig, Bucket() as bucket:
        desk, _ = pair(rig, [bucket.url], ENV)
        bucket.refuse = lambda method, name: CAPPED if method == "PUT" else None
        desk.write("notes.txt", b"notes")
        status, _ = desk.attempt("sync", "--timeout", "15s")
        said = desk.stderr.strip()
        expect(status != 0, "set-up: the file was saved")
        expect((FULL.search(said) or " cap" in said) and "credential" not in said, f"`sync` exits {status}: {said}")
        return "the store is called full"
