"""A gateway before a WebDAV store answers wrongly once for each blob, while a revocation moves them.

It answers a get with 404 or with a page of its own, and a put with 200, keeping the upload back. The seed chooses
which. SEED=N tries another.

Right: every file can be fetched afterwards. CONTROL=1 passes everything on.
"""

import os
import random
from urllib.parse import SplitResult

from hosted import nginx, pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, front

DAV = "root data; dav_methods PUT DELETE; create_full_put_path on;"
FILES = 8


@bar
def check() -> str:
    draw = random.Random(int(os.environ.get("SEED", 0)))
    lies: list[Answer] = [draw.choice([(404, b""), (200, b"Please sign in"), (200, b"")]) for _ in range(FILES)]
    blobs: set[str] = set()
    told: set[tuple[str, str]] = set()
    armed: list[bool] = []

    def gateway(method: str, url: SplitResult, headers: Headers) -> Answer | None:
        is_blob_put = method == "PUT" and int(headers.get("Content-Length", 0)) > 100_000
        if is_blob_put and not armed:
            blobs.add(url.path)
        if not armed or CONTROL or (method, url.path) in told:
            return None
        if is_blob_put and sum(verb == "PUT" for verb, _ in told) < FILES:
            told.add((method, url.path))
            return 200, b'{"queued": true}'
        if method == "GET" and url.path in blobs:
            told.add((method, url.path))
            return lies[len(told) % FILES]
        return None

    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server, front(server, gateway) as door:
        desk, laptop = pair(rig, [f"webdav+{door}/space"], ENV)
        desk.do("evict", desk.folder)
        files = {f"interviews/{number}.bin": draw.randbytes(150_000) for number in range(FILES)}
        for path, data in files.items():
            laptop.write(path, data)
            laptop.do("sync")
        desk.do("sync")
        armed.append(True)
        desk.do("revoke", "laptop", "--since", "now", "--timeout", "100s")
        expect(CONTROL or {verb for verb, _ in told} == {"GET", "PUT"}, "set-up: the gateway did not answer both verbs")
        desk.attempt("get", desk.folder / "interviews", "--timeout", "60s")
        lost = sorted(path for path in files if desk.tree().get(path) != files[path])
        expect(not lost, f"lost after {len(told)} wrong answers: {lost}")
        return f"every file survives {len(told)} wrong answers"
