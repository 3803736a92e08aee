"""On S3, a put that a gateway answers with its own JSON counts as saved if that answer has an ETag.

An upload filter stands before MinIO. It keeps back one large put, and answers 200 with a JSON notice and the weak ETag
that web frameworks add to every answer. The connector takes any 200 with an ETag that is no HTML page for the store's.
`sync` exits 0 and says SAFE, and no other device can ever get the file.

Right: a write is saved only once the store has it. CONTROL=1 leaves the ETag out.
"""

import random
from http.server import BaseHTTPRequestHandler
from urllib.parse import SplitResult

from hosted import pair
from rig import CONTROL, Answer, Headers, Rig, bar, expect
from servers import ENV, front, minio, s3_url

NOTICE = b'{"blocked": true, "reason": "this upload could not be scanned"}'


@bar
def check() -> str:
    shots: list[object] = []
    send_header = BaseHTTPRequestHandler.send_header

    def label_notice(self: BaseHTTPRequestHandler, keyword: str, value: str) -> None:
        if (self.command, keyword, value) == ("PUT", "Content-Length", str(len(NOTICE))):
            send_header(self, "Content-Type", "application/json; charset=utf-8")
            if not CONTROL:
                send_header(self, "ETag", 'W/"3f-0sQ7vM1d"')
        send_header(self, keyword, value)

    def upload_filter(method: str, _: SplitResult, headers: Headers) -> Answer | None:
        if method == "PUT" and int(headers.get("Content-Length", 0)) > 100_000 and shots and shots.pop():
            return 200, NOTICE

    BaseHTTPRequestHandler.send_header = label_notice
    with Rig() as rig, minio(rig.root) as (server, _), front(server, upload_filter) as gateway:
        desk, laptop = pair(rig, [s3_url(gateway)], ENV)
        interview = random.randbytes(300_000)
        shots.append(True)
        laptop.write("interview.bin", interview)
        status, lines = laptop.attempt("sync", "--timeout", "40s")
        assert not shots
        if status != 0:
            return "the write is not called saved"
        desk.attempt("sync", "--timeout", "30s")
        arrived = desk.tree().get("interview.bin") == interview
        expect(arrived, f"the writer says {lines[-1]['state']}, and the reader: {desk.stderr.strip()}")
        return "the file arrives"
