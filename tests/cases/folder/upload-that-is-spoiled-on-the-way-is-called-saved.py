"""A faulty box between Ana and her store changes one bit of one upload. The store keeps what came, and Cranny calls the file saved.

The store is MinIO, `cranny serve` or WebDAV, each over plain HTTP.
The box is then mended. Ana's `status` says SAFE, and Ben is told that the photograph is lost.

A long upload to MinIO goes on with CRC32 in place of MD5, and one such put is spoiled too.

Right: the put fails and is sent again, so Ben gets the photograph. CONTROL=1 changes no bit.
"""

import contextlib
import os
import socket
import threading
from collections.abc import Callable
from urllib.parse import urlsplit

from hosted import pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect, wait_until
from servers import ENV, minio, s3_url, webdav


class Box:
    """Passes TCP connections on. Once it is armed, it changes a bit in the middle of the next large upload with that header."""

    def __init__(self, server: str, header: bytes = b"") -> None:
        self.header = header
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
        passed, head = 0, b""
        with contextlib.suppress(OSError):
            while data := bytearray(source.recv(65536)):
                if data.startswith((b"PUT ", b"GET ", b"DELETE ")):
                    passed, head = 0, bytes(data).partition(b"\r\n\r\n")[0]
                passed += len(data)
                if is_up and self.is_armed and passed > 200_000 and self.header in head:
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


def spoil_a_long_upload(rig: Rig, server: str) -> None:
    box, ana = Box(server, b"SignedHeaders=host%3Bx-amz-checksum-crc32"), rig.device("ana")
    ana.env, box.is_armed = dict(ENV), not CONTROL
    ana.do("create", ana.folder, "--store", s3_url(box.url), "--staleness", "0s")
    ana.start()
    # The first lasts until the store has been tried.
    for name, size in ("film.mov", 48 << 20), ("harbour.jpg", 4 << 20):
        ana.write(name, os.urandom(size))
        wait_until(lambda: ana.attempt("sync", limit=300)[0] == 0, 300, "the upload")
    expect(not box.is_armed, "set-up: no put with only a CRC32 was spoiled")
    wait_until(lambda: ana.attempt("evict", ana.folder, limit=300)[0] == 0, 300, "reading back what the store has")


@bar
def check() -> str:
    with Rig() as rig, minio(rig.root) as (server, _):
        spoil(rig, server, s3_url)
    with Rig() as rig, minio(rig.root) as (server, _):
        spoil_a_long_upload(rig, server)
    with Rig() as rig, serve(rig.root / "store") as server:
        spoil(rig, server, str)
    with Rig() as rig, webdav(rig.root / "dav") as server:
        spoil(rig, server, lambda url: f"webdav+{url}/space")
    return "Ben has the photograph"
