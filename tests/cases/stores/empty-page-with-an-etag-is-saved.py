"""A web server before a bucket answers each put with an empty page, which has an ETag as any static file does.

That is nearly Cloud Storage's receipt. Right: the file is not called saved. CONTROL=1 leaves the ETag out.
"""

from hosted import pair
from providers import Bucket
from rig import CONTROL, NOT_FINISHED, Rig, bar, expect
from servers import ENV

PAGE = 200, {"Content-Type": "text/html"} | ({} if CONTROL else {"ETag": '"65a1f0c2-0"'}), b""


@bar
def check() -> str:
    with Rig() as rig, Bucket() as bucket:
        desk, laptop = pair(rig, [bucket.url], ENV)
        bucket.refuse = lambda method, name: PAGE if method == "PUT" else None
        desk.write("notes.txt", b"notes")
        status, _ = desk.attempt("sync", "--timeout", "10s")
        expect(status == NOT_FINISHED, f"`sync` exits {status}, and the store does not have the file")

        # Under a customer's key, Google's tag is no digest.
        bucket.receipt = {"Content-Type": "text/html", "ETag": '"-CKicn4fknbUCEAE="', "x-goog-generation": "1"}
        bucket.refuse = lambda method, name: None
        rig.settle(desk, laptop)
        expect(laptop.tree() == {"notes.txt": b"notes"}, "the file does not arrive")
        return "only the store's own answer counts"
