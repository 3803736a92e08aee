"""`unshare` says Done while a `--redundant` link holds a key, given for one bucket, that undeletes its copy in the other.

Right: it stays pending, and says why. CONTROL=1: that key is narrow, and the link ends.
"""

from rig import CONTROL, Rig, bar, expect
from servers import minio
from session_keys import keep_versions, narrow, two_buckets, variables


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (endpoint, _):
        main, spare, second = two_buckets(endpoint)
        ana = rig.device("ana")
        ana.env = variables(narrow(endpoint, "main"))
        ana.do("create", ana.folder, "--store", main, "--staleness", "0s")
        ana.env = variables(second)
        ana.do("store", "add", ana.folder, spare, "--staleness", "0s")
        ana.write("story.txt", b"The source is Ms Rao.\n")
        ana.do("share", ana.folder / "story.txt", "--redundant")
        keep_versions(endpoint, "main")
        status, _ = ana.attempt("--timeout", "40s", "unshare", ana.folder / "story.txt")
        figure = f"`unshare` exits {status}: {ana.stderr}"
        expect(status == 0 if CONTROL else status == 75 and "other stores on that server" in ana.stderr, figure)
        return figure
