"""One answer that is not the store's, during a revocation, destroys a saved file for good.

The space is on one `cranny serve`, reached through a proxy. The admin holds names only. While it moves the
data, ONE get of a blob is answered by the proxy. Three answers are tried, each in a space of its own:
  - a login page (200, text/html) that starts with a byte-order mark, as Windows editors write it;
  - a gateway's error as 200 with JSON;
  - the true answer with no Content-Length, cut short by the end of the connection.
Each is taken for the object. It does not open, so it "counts as absent"; the move takes the blob for "moved
already or never put", and deletes the only copy, which was whole. The revocation says `done`.

Right: a login page or gateway error is never taken for absence, and the file can be fetched afterwards.
CONTROL=1 answers that get with 502 instead.
"""

import contextlib
import http.client
import random
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from hosted import pair, serve
from rig import (
    CONTROL,
    TOKEN,
    Rig,
    bar,
    expect,
)
from servers import ENV

ANSWERS = {
    "login page": lambda _: (
        b"200 OK",
        b"Content-Type: text/html; charset=utf-8",
        b"\xef\xbb\xbf<!DOCTYPE html><title>Sign in to Hotel Wi-Fi</title>",
    ),
    "gateway's JSON": lambda _: (b"200 OK", b"Content-Type: application/json", b'{"error": "upstream unavailable"}'),
    "cut short": lambda blob: (b"200 OK", b"Content-Type: application/octet-stream", blob[: len(blob) // 2]),
}


@contextlib.contextmanager
def proxy(rule: Callable[[str, bytes], tuple[bytes, bytes, bytes] | None]) -> Iterator[str]:
    """Yields the URL of an HTTP proxy. `rule` may return an answer of its own, which ends with the connection."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve(self) -> None:
            url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", url.port)) as behind:
                behind.request(self.command, url.path + "?" * bool(url.query) + url.query, body or None, dict(self.headers))
                response = behind.getresponse()
                reply = response.read()
            if answer := rule(self.command, reply):
                self.wfile.write(b"HTTP/1.1 %s\r\n%s\r\nConnection: close\r\n\r\n%s" % answer)
                self.close_connection = True
            else:
                self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s" % (response.status, len(reply), reply))

        do_GET = do_PUT = do_DELETE = do_POST = serve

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


def survives(answer: Callable[[bytes], tuple[bytes, bytes, bytes]]) -> bool:
    shots: list[object] = []

    def rule(method: str, reply: bytes) -> tuple[bytes, bytes, bytes] | None:
        if method == "GET" and len(reply) > 100_000 and shots and shots.pop():
            return (b"502 Bad Gateway", b"Content-Type: text/plain", b"") if CONTROL else answer(reply)

    with Rig() as rig, serve(rig.root / "store") as url, proxy(rule) as door:
        desk, laptop = pair(rig, [url + "/space"], ENV | {"CRANNY_STORE_TOKEN": TOKEN, "http_proxy": door})
        desk.do("evict", desk.folder)
        interview = random.randbytes(300_000)
        laptop.write("interview.bin", interview)
        rig.settle(laptop, desk)
        expect(not desk.tree(), "set-up: the admin was to hold names only")
        desk.do("check", desk.folder)
        shots.append(True)
        desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "60s")
        expect(not shots, "set-up: the move never fetched the blob")
        desk.attempt("get", desk.folder / "interview.bin", "--timeout", "30s")
        return desk.tree().get("interview.bin") == interview


@bar
def check() -> str:
    lost = [name for name, answer in ANSWERS.items() if not survives(answer)]
    expect(not lost, f"the saved file is in no store after: {', '.join(lost)}")
    return "the file survives each answer"
