"""The router that passes requests on to Ana's MinIO is an hour ahead. Her clock and MinIO's are right, yet Cranny cannot use the bucket.

A gateway such as nginx puts its own `Date` on each answer. After any refusal, even the expected one of a listing, Cranny signs all
later requests with that date. MinIO then refuses them all, and Cranny never tries its own clock again. It says that this device's clock
is wrong.

Right: a wrong clock stops nothing on S3. With CONTROL=1 the gateway's clock is right.
"""

import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler

from rig import CONTROL, Rig, bar, expect
from servers import front, minio, s3_url
from session_keys import narrow, variables


@bar
def check() -> str:
    send_header = BaseHTTPRequestHandler.send_header

    def stamp(self: BaseHTTPRequestHandler, keyword: str, value: str) -> None:
        send_header(self, keyword, formatdate(time.time() + (0 if CONTROL else 3600), usegmt=True) if keyword == "Date" else value)

    BaseHTTPRequestHandler.send_header = stamp
    with Rig() as rig, minio(rig.root) as (server, _), front(server, lambda *_: None) as gateway:
        ana = rig.device("ana")
        ana.env = variables(narrow(server, "bar"))
        status, _ = ana.attempt("create", ana.folder, "--store", s3_url(gateway), "--staleness", "0s")
        expect(status == 0, f"`create` exits {status}: {ana.stderr.strip()}")
        return "the space is created"
