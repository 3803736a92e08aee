"""On WebDAV, a put that a gateway answers with its own 200 counts as saved. The file is in no store.

An upload filter stands before nginx. It keeps back one large put, and answers 200 with a JSON notice. Everything
else passes. Cranny doubts a 200, but only fetches the known object `cranny-store`, and not what it put. `sync`
exits 0 and `status` says that all is saved, but no other device can ever get the file.

Right: a write is saved only once the store has it. CONTROL=1 has the filter answer 502 instead.
"""

import random
from urllib.parse import SplitResult

from hosted import nginx, pair
from rig import (
    CONTROL,
    Answer,
    Headers,
    Rig,
    bar,
    expect,
)
from servers import ENV, front

DAV = "root data; dav_methods PUT DELETE; create_full_put_path on;"


@bar
def check() -> str:
    shots: list[object] = []

    def upload_filter(method: str, _: SplitResult, headers: Headers) -> Answer | None:
        if method == "PUT" and int(headers.get("Content-Length", 0)) > 100_000 and shots and shots.pop():
            return 502 if CONTROL else 200, b'{"blocked": true, "reason": "this upload could not be scanned"}'

    with Rig() as rig, nginx(rig.root / "nginx", DAV) as server, front(server, upload_filter) as gateway:
        desk, laptop = pair(rig, [f"webdav+{gateway}/space"], ENV)
        interview = random.randbytes(300_000)
        shots.append(True)
        laptop.write("interview.bin", interview)
        status, lines = laptop.attempt("sync", "--timeout", "40s")
        expect(not shots, "set-up: the filter saw no large put")
        if status != 0:
            return "the write is not called saved"
        desk.attempt("sync", "--timeout", "40s")
        expect(
            desk.tree().get("interview.bin") == interview, f"the writer says {lines[-1]['state']}, and the reader: {desk.stderr.strip()}"
        )
        return "the file arrives"
