"""A throttled download from an rclone store, during a revocation, destroys a saved file for good.

The space is on `rclone:drive:space`, a remote of the type webdav. The laptop saves eight files, which
the admin (names only) does not hold. While the laptop is being revoked, the drive answers the first
download of each with 429, and would serve the second. rclone reports any download that it cannot open
as 404, the known object is served afterwards, and so Cranny takes the blob for absent: the move skips
it, and deletes its only copy. The revocation says `done`. (A blob whose get happens to be hedged survives.)

Right: an error is never taken for absence, so every file can still be fetched after the revocation.
CONTROL=1 leaves the 429s out.
"""

import contextlib
import http.client
import os
import random
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import SplitResult, urlsplit

from rig import (
    CONTROL,
    Answer,
    Headers,
    Rig,
    bar,
    expect,
)
from servers import ENV, serving

URL = "rclone:drive:space"


@contextlib.contextmanager
def front(server: str, rule: Callable[[str, SplitResult, Headers], Answer | None]) -> Iterator[str]:
    """Passes requests to `server` untouched, HEAD included, unless `rule` returns a (status, body)."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if answer := rule(self.command, urlsplit(self.path), self.headers):
                status, reply = answer
                headers = [("Content-Length", str(len(reply)))]
            else:
                with contextlib.closing(http.client.HTTPConnection(urlsplit(server).netloc)) as behind:
                    behind.request(self.command, self.path, body or None, dict(self.headers))
                    response = behind.getresponse()
                    status, headers, reply = response.status, response.getheaders(), response.read()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("transfer-encoding", "connection"):
                    self.send_header(name, value)
            if not any(name.lower() == "content-length" for name, _ in headers):
                self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_PUT = do_DELETE = do_HEAD = do_PROPFIND = do_MKCOL = do_MOVE = serve

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, *_: object) -> None:
            pass

    with Server(("127.0.0.1", 0), Handler) as door:
        threading.Thread(target=door.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{door.server_port}"
        finally:
            door.shutdown()


@bar
def check() -> str:
    blobs, throttled = set(), []
    armed: list[bool] = []

    def drive(method: str, url: SplitResult, headers: Headers) -> Answer | None:
        if method == "PUT" and int(headers.get("Content-Length", 0)) > 100_000 and not armed:
            blobs.add(url.path)
        if method == "GET" and url.path in blobs and armed and url.path not in throttled and not CONTROL:
            throttled.append(url.path)
            return 429, b"Too many requests"

    with Rig() as rig, contextlib.ExitStack() as stack:
        (rig.root / "drive").mkdir()
        server = stack.enter_context(
            serving("rclone", "serve", "webdav", rig.root / "drive", "--addr", "ADDR", "--config", os.devnull, "--dir-cache-time", "0")
        )
        env = ENV | {
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_CONFIG_DRIVE_TYPE": "webdav",
            "RCLONE_CONFIG_DRIVE_URL": stack.enter_context(front(server, drive)),
        }
        desk, laptop = rig.device("desk"), rig.device("laptop")
        desk.env, laptop.env = dict(env), dict(env)
        desk.do("create", desk.folder, "--store", URL, "--staleness", "0s")
        desk.do("evict", desk.folder)
        invite = desk.field("invite", "invite", desk.folder)
        desk.start()
        laptop.do("join", invite, laptop.folder)
        desk.stop()
        files = {f"interviews/{number}.bin": random.randbytes(150_000) for number in range(8)}
        for path, data in files.items():
            laptop.write(path, data)
            laptop.do("sync")
        desk.do("sync")
        expect(blobs and not desk.tree(), "set-up: the admin was to hold names only")
        desk.do("check", desk.folder)

        armed.append(True)
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "10s")
        desk.attempt("store", "cancelled", desk.folder, URL, "laptop", "--timeout", "90s")
        status, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "90s")
        print("revoke exits", status, [line.get("state") for line in lines], "; downloads throttled:", len(throttled))
        status, _ = desk.attempt("get", desk.folder / "interviews", "--timeout", "90s")
        lost = sorted(path for path in files if desk.tree().get(path) != files[path])
        if lost:
            desk.attempt("check", desk.folder, "--repair")
            expect(
                False,
                f"{len(lost)} of {len(files)} saved files are lost (`get` exits {status}); `check --repair` says {desk.stderr.strip()!r}",
            )
        return "every file survives the revocation"
