"""After a change of network, a device on an rclone store neither saves nor hears anything for two minutes, though the store answers.

The store is `rclone:drive:space`, a drive that speaks HTTP/2, as the big ones do (here: WebDAV behind nginx). Under `cranny run`,
the connections that are open go silent, as when a laptop changes Wi-Fi or a router forgets them. New connections work at
once. rclone sends every request down its one dead connection. Cranny gives up each after 20 s, but never starts rclone
afresh, and says that the store is unavailable. On a `webdav+https://` URL it recovers in 21 s.

Right: the write is saved within about 30 s of the store being reachable (80 s are allowed here).
CONTROL=1 resets the open connections instead.
"""

import contextlib
import os
import select
import socket
import subprocess
import threading
import time

from hosted import free_port, nginx, pair
from rig import CONTROL, Rig, Short, bar, expect, wait_until
from servers import ENV, serving


class Router:
    """Passes TCP connections on to a port, until it forgets those that are open."""

    def __init__(self, port: int) -> None:
        self.to, self.era, self.listener = port, 0, socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            threading.Thread(target=self.carry, args=(self.listener.accept()[0], self.era), daemon=True).start()

    def carry(self, near: socket.socket, era: int) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", self.to)) as far:
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while ready := select.select([near, far], [], [])[0]:
                if era != self.era:
                    if not CONTROL:
                        threading.Event().wait()
                    return
                if not (data := ready[0].recv(65536)):
                    return
                (far if ready[0] is near else near).sendall(data)


@bar
def check() -> str | None:
    with Rig() as rig, contextlib.ExitStack() as stack:
        for name, extra in (
            ("ca", ""),
            ("server", "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"),
        ):
            words = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name} -keyout {name}.key -out {name}.pem {extra}"
            subprocess.run(words.split(), cwd=rig.root, capture_output=True, check=True)
        (rig.root / "drive").mkdir()
        drive = stack.enter_context(
            serving("rclone", "serve", "webdav", rig.root / "drive", "--addr", "ADDR", "--config", os.devnull, "--dir-cache-time", "0")
        )
        router = Router(free_port())
        stack.enter_context(
            nginx(
                rig.root / "nginx",
                f"""listen 127.0.0.1:{router.to} ssl http2; ssl_certificate ../server.pem;
            ssl_certificate_key ../server.key; location / {{ proxy_pass {drive}; }}""",
            )
        )
        env = ENV | {
            "SSL_CERT_FILE": str(rig.root / "ca.pem"),
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_CONFIG_DRIVE_TYPE": "webdav",
            "RCLONE_CONFIG_DRIVE_URL": f"https://127.0.0.1:{router.port}",
        }
        desk, laptop = pair(rig, ["rclone:drive:space"], env)
        desk.start()
        laptop.start()
        laptop.write("first.txt", b"1")
        wait_until(lambda: "first.txt" in desk.tree(), 100, "set-up: the first file")
        time.sleep(3)
        router.era += 1
        laptop.write("second.txt", b"2")
        try:
            return f"the file arrives after {wait_until(lambda: 'second.txt' in desk.tree(), 80, 'the file'):.0f} s"
        except Short:
            answers = subprocess.run(["rclone", "lsf", "drive:space"], env=env, capture_output=True, timeout=20).returncode == 0
            status = laptop.attempt("status")[1][0]
            expect(
                False, f"after 80 s the writer is {status['state']}: {status['warnings'][-1:]}; a new rclone reaches the store: {answers}"
            )
