"""A `Rig`'s devices on real servers."""

import contextlib
import json
import socket
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from rig import (
    TOKEN,
    Device,
    Line,
    Rig,
    Word,
    present,
    program,
    wait_until,
)
from servers import ENV, free_port, need


def pair(rig: Rig, urls: Sequence[str], env: dict[str, str], staleness: Sequence[str] = ("--staleness", "0s")) -> tuple[Device, Device]:
    """The admin `desk` and the writer `laptop`, in a new space on these stores."""
    desk, laptop = rig.device("desk"), rig.device("laptop")
    desk.env, laptop.env = dict(env), dict(env)
    desk.do("create", desk.folder, *(word for url in urls for word in ("--store", url)), *staleness)
    invite = desk.field("invite", "invite", desk.folder)
    desk.start()
    laptop.do("join", invite, laptop.folder)
    desk.stop()
    return desk, laptop


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def nginx(root: Path, settings: str, http: str = "") -> Iterator[str]:
    """Yields the URL of an nginx whose one server has these settings."""
    need("nginx")
    port = free_port()
    (root / "data").mkdir(parents=True, exist_ok=True)
    scratch = "".join(f"{kind}_temp_path scratch;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (root / "nginx.conf").write_text(f"""daemon off; master_process off; pid nginx.pid; events {{ worker_connections 1000; }}
        http {{ access_log access.log; {scratch} {http} server {{ listen 127.0.0.1:{port}; client_max_body_size 0; {settings} }} }}""")
    server = subprocess.Popen(["nginx", "-e", "error.log", "-c", "nginx.conf", "-p", root])
    try:
        wait_until(lambda: is_listening(port), 20, "nginx")
        yield f"http://127.0.0.1:{port}"
    finally:
        server.kill()
        server.wait()


def ask(endpoint: str, key: Sequence[str], method: str, path: str, body: str | None = None) -> tuple[int, bytes]:
    """Sends one signed request; returns its status and body."""
    argv = [
        "curl",
        "-s",
        "-m",
        "30",
        "-w",
        "%{http_code}",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        ":".join(key),
        "-H",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        "-H",
        "Content-Type: application/json",
        "-X",
        method,
        *(["--data", body] if body else []),
        endpoint + path,
    ]
    reply = subprocess.run(argv, env=ENV, capture_output=True).stdout
    return int(reply[-3:]), reply[:-3]


@contextlib.contextmanager
def serve(directory: Path, *options: Word, env: dict[str, str] | None = None) -> Iterator[str]:
    """Yields the URL of a `cranny serve`."""
    argv = [program("cranny"), "serve", "--listen", "127.0.0.1:0", "--dir", directory, *options]
    server = subprocess.Popen(list(map(str, argv)), env=env or ENV | {"CRANNY_STORE_TOKEN": TOKEN}, stdout=subprocess.PIPE, text=True)
    try:
        yield present(server.stdout).readline().strip()
    finally:
        server.kill()
        server.wait()


def crack(home: Path, *options: Word) -> Line:
    """What a thief gets with a copy of this home."""
    done = subprocess.run([program("cranny-lab"), "crack", home, *map(str, options)], env=ENV, capture_output=True, timeout=120)
    return json.loads(done.stdout.splitlines()[-1])
