"""The probe calls a store fresh that always serves deleted and replaced objects, for five minutes.

The store is nginx with WebDAV and `open_file_cache`, a common setting. Whatever was read stays served until the
cache's time is up. The probe changes its samples before it first reads them, so no cache ever holds an old one,
and it sees no staleness at all. It is the same for any cache that fills on a read (proxy_cache, a CDN).
A space made there cannot cut a device off for as long as the cache lasts.

Right: the store is refused, or its bound is raised above the age of the stale answer. CONTROL=1 leaves the cache out.
"""

import time
import urllib.error
import urllib.request

from hosted import nginx
from rig import CONTROL, Rig, bar, expect
from servers import ENV

DAV = "root data; dav_methods PUT DELETE; create_full_put_path on;"
CACHE = "open_file_cache max=1000 inactive=300s; open_file_cache_valid 300s;"


def ask(method: str, url: str, body: bytes | None = None) -> int:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(urllib.request.Request(url, body, {"Cache-Control": "no-cache"}, method=method)).status
    except urllib.error.HTTPError as error:
        return error.code


@bar
def check() -> str:
    with Rig() as rig, nginx(rig.root / "nginx", DAV + ("" if CONTROL else CACHE)) as server:
        desk = rig.device("desk")
        desk.env = dict(ENV)
        answers = [ask(method, f"{server}/space/sample", body) for method, body in (("PUT", b"x"), ("GET", None), ("DELETE", None))]
        expect(answers == [201, 200, 204], f"set-up: nginx answers {answers}")
        deleted = time.monotonic()
        status, lines = desk.attempt("store", "check", f"webdav+{server}/space", limit=200)
        if status != 0:
            expect(not CONTROL, "the store is refused")
            return "the store is refused"
        bound = lines[0]["staleness_s"]
        time.sleep(max(0, deleted + min(2 * bound + 2, 61) - time.monotonic()))
        is_served, age = ask("GET", f"{server}/space/sample") == 200, time.monotonic() - deleted
        expect(
            not is_served,
            f"the probe saw {lines[0]['staleness_seen_s']} s of staleness and set {bound} s; an object is served {age:.0f} s after its deletion",
        )
        return f"the bound of {bound} s holds"
