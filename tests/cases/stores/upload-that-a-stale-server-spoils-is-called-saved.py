"""Ana's WebDAV server shows each new object only after a second, and changes one bit of one upload.

A read-back that follows the put at once finds nothing, and so proves nothing. The file is a photograph, and then a film, whose upload is resumed.

Right: she asks again before she calls the file saved, and puts the spoiled blob again. CONTROL=1 changes no bit.
"""

import os
import time
from email.message import Message

from hosted import pair
from providers import Provider, Reply
from rig import CONTROL, Rig, bar, expect
from servers import ENV

LARGE = 500_000


class Server(Provider):
    """WebDAV in memory. Once it is armed, it spoils the next large upload."""

    def __init__(self) -> None:
        super().__init__()
        self.objects: dict[str, tuple[float, bytes]] = {}
        self.is_armed = False

    def answer(self, method: str, name: str, query: dict[str, str], headers: Message, body: bytes) -> Reply:
        if method == "PUT":
            if len(body) > LARGE and self.is_armed:
                body, self.is_armed = body[:-1] + bytes([body[-1] ^ (not CONTROL)]), False
            self.objects[name] = time.monotonic() + (len(body) > LARGE), body
            return 201, {}, b""
        if method == "DELETE":
            return 204 if self.objects.pop(name, None) else 404, {}, b""
        if method != "GET":
            return 405, {}, b""
        shows_at, data = self.objects.get(name, (float("inf"), b""))
        return (200, {"Content-Type": "application/octet-stream"}, data) if time.monotonic() >= shows_at else (404, {}, b"")


@bar
def check() -> str:
    with Rig() as rig, Server() as server:
        ana, ben = pair(rig, [f"webdav+{server.endpoint}/space"], ENV, ("--staleness", "1s"))
        rig.settle(ana, ben)
        for path, size in ("harbour.jpg", 900_000), ("film.mov", 17 << 20):
            server.is_armed = True
            ana.write(path, data := os.urandom(size))
            ana.do("sync")
            assert not server.is_armed, "set-up: nothing was spoiled"
            status, _ = ben.attempt("sync", "--timeout", "60s")
            expect(ben.tree().get(path) == data, f"Ana's `sync` exits 0, and Ben's {status}: {ben.stderr.strip()}")
    return "Ben has both files"
