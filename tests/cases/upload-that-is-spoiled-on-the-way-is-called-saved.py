"""A faulty box between Ana and her store changes one bit of one upload. The store keeps what came, and Cranny calls the file saved.

The store is MinIO, `cranny serve` or WebDAV, each over plain HTTP.
The box is then mended. Ana's `status` says SAFE, and Ben is told that the photograph is lost.

Right: the put fails and is sent again, so Ben gets the photograph. CONTROL=1 changes no bit.
"""

import contextlib
import os
import socket
import threading
from collections.abc import Callable
from urllib.parse import urlsplit

from hosted import pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV, minio, s3_url, webdav


class Box:
    """Passes TCP connections on. Once it is armed, it changes a bit in the middle of the next large upload."""

    def __init__(self, server: str) -> None:
        self.to, self.is_armed, self.listener = urlsplit(server).port, False, socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.to))
            for ends in (near, far, True), (far, near, False):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        passed = 0
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(65536)):
                passed = len(data) if data.startswith((b"PUT ", b"GET ", b"DELETE ")) else passed + len(data)
                if is_up and self.is_armed and passed > 200_000:
                    self.is_armed, data[0] = False, data[0] ^ 1
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def spoil(rig: Rig, server: str, url_of: Callable[[str], str]) -> None:
    box, photo = Box(server), os.urandom(900_000)
    ana, ben = pair(rig, [url := url_of(box.url)], ENV | {"CRANNY_STORE_TOKEN": TOKEN})
    rig.settle(ana, ben)
    box.is_armed = not CONTROL
    ana.write("harbour.jpg", photo)
    for _ in range(3):
        ana.attempt("sync", "--timeout", "30s")
    expect(not box.is_armed, "set-up: nothing was spoiled")
    state = ana.attempt("status")[1][0]["state"]
    status, lines = ben.attempt("sync", "--timeout", "30s")
    said = lines[-1].get("skipped") or ben.stderr
    expect(ben.tree().get("harbour.jpg") == photo, f"on {url}, Ana is {state}, and Ben's `sync` exits {status}: {said}")


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (server, _):
        spoil(rig, server, s3_url)
    with Rig() as rig, serve(rig.root / "store") as server:
        spoil(rig, server, str)
    with Rig() as rig, webdav(rig.root / "dav") as server:
        spoil(rig, server, lambda url: f"webdav+{url}/space")
    return "Ben has the photograph"
