"""`cranny serve` waits for ever for the rest of a put whose sender has lost its network. It keeps the connection, and the bytes so far.

Only a request's headers have a time limit, and the sockets have no keep-alive. Each laptop that goes out of range during an upload
leaves several such puts. They use up the server's memory, or as here its descriptors, and it then answers nobody until it is restarted.

Right: within three minutes, which is longer than it keeps an idle connection, the server has dropped them and serves others again.
CONTROL=1 lets the server hear of each connection's end.
"""

import contextlib
import random
import resource
import socket
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

from rig import CONTROL, TOKEN, Rig, bar, expect, present, program
from servers import ENV
from world import thread

DESCRIPTORS, PASSED = 64, 1 << 20
left_open: list[socket.socket] = []
is_fading: list[bool] = []


def carry(source: socket.socket, target: socket.socket, is_up: bool) -> None:
    """While the network fades, it loses everything after a connection's first megabyte, and so its end too."""
    passed = 0
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if is_up and is_fading and (passed := passed + len(data)) > PASSED:
                left_open.append(target)
                source.shutdown(socket.SHUT_RDWR)
                source.close()
                break
            target.sendall(data)
    with contextlib.suppress(OSError):
        if CONTROL or target not in left_open:
            target.shutdown(socket.SHUT_RDWR)


def accept(listener: socket.socket, port: int) -> None:
    with contextlib.suppress(OSError):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            thread(carry, near, far, True)
            thread(carry, far, near, False)


@bar
def check() -> str:
    env = ENV | {"CRANNY_STORE_TOKEN": TOKEN}
    with Rig() as rig, socket.create_server(("127.0.0.1", 0), backlog=512) as listener, contextlib.ExitStack() as stack:
        server = subprocess.Popen(
            [program("cranny"), "--home", rig.root / "server", "serve", "--listen", "127.0.0.1:0", "--dir", rig.root / "store"],
            env=env,
            stdout=subprocess.PIPE,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTORS, DESCRIPTORS)),
        )
        stack.callback(server.kill)
        url = present(server.stdout).readline().decode().strip()
        thread(accept, listener, urlsplit(url).port)
        desk, laptop = rig.device("desk"), rig.device("laptop")
        for device, way in (desk, url), (laptop, f"http://127.0.0.1:{listener.getsockname()[1]}"):
            device.env = env
            device.do("create", device.folder, "--store", f"{way}/{device.name}")
        laptop.write("film.bin", random.randbytes(40 << 20))
        is_fading.append(True)
        for _ in range(50):
            if len(left_open) < DESCRIPTORS:
                laptop.attempt("sync", "--timeout", "2s")
        began = time.monotonic()
        while desk.attempt("sync", "--timeout", "10s")[0]:
            memory = int(Path(f"/proc/{server.pid}/statm").read_text().split()[1]) >> 8
            expect(
                time.monotonic() < began + 180, f"3 minutes after {len(left_open)} broken puts it holds {memory} MiB, and answers nobody"
            )
        return f"it answers after {len(left_open)} broken puts"
