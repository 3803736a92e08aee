"""Real servers and peers on loopback."""

import contextlib
import http.client
import os
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple
from urllib.parse import SplitResult, urlsplit

import evidence
import rig
from rig import Answer, Headers, Word, wait_until

KEY, SECRET = "testkey", "test-secret-key"
ENV = {k: v for k, v in os.environ.items() if "proxy" not in k.lower()} | {
    "AWS_ACCESS_KEY_ID": KEY,
    "AWS_SECRET_ACCESS_KEY": SECRET,
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
    "MINIO_ROOT_USER": KEY,
    "MINIO_ROOT_PASSWORD": SECRET,
    "MINIO_SITE_REGION": "us-east-1",
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
    "MINIO_CALLHOME_ENABLE": "off",
}


def need(*programs: str) -> None:
    for name in programs:
        rig.need(name)


RESERVED: list[socket.socket] = []


def free_port() -> int:
    """A port that stays bound, so that no other case is given it. A server can listen there with `SO_REUSEADDR`."""
    RESERVED.append(reservation := socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation.getsockname()[1]


@contextlib.contextmanager
def serving(*argv: Word, port: int = 0) -> Iterator[str]:
    """Runs a server that listens on `port`, or else at the argument "ADDR"; yields its URL."""
    need(str(argv[0]))
    port = port or free_port()
    words = [f"127.0.0.1:{port}" if a == "ADDR" else str(a) for a in argv]
    with evidence.output(words[0]) as log:
        server = subprocess.Popen(words, env=ENV, stdout=log, stderr=log)

    def listening() -> bool:
        with socket.socket() as s:
            return s.connect_ex(("127.0.0.1", port)) == 0

    try:
        wait_until(listening, 20, words[0])
        yield f"http://127.0.0.1:{port}"
    finally:
        server.kill()
        server.wait()


@contextlib.contextmanager
def minio(root: Path) -> Iterator[tuple[str, dict[str, str]]]:
    """Yields the endpoint, with the bucket `bar` made, and an environment where rclone knows it as `s3:`."""
    need("rclone")
    with serving("minio", "server", "--address", "ADDR", root / "minio") as url:
        remote = {
            "TYPE": "s3",
            "PROVIDER": "Minio",
            "ENDPOINT": url,
            "REGION": "us-east-1",
            "ACCESS_KEY_ID": KEY,
            "SECRET_ACCESS_KEY": SECRET,
        }
        env = ENV | {f"RCLONE_CONFIG_S3_{k}": v for k, v in remote.items()} | {"RCLONE_CONFIG": os.devnull}
        env.pop("AWS_CA_BUNDLE", None)
        wait_until(lambda: subprocess.run(["rclone", "mkdir", "s3:bar"], env=env, capture_output=True).returncode == 0, 30, "minio")
        yield url, env


GARAGE_KEY = "GK" + "a" * 24, "b" * 64
GARAGE_DOMAIN = "garage.invalid"  # it takes a bucket's name from a host name under this one


class Garage(NamedTuple):
    endpoint: str
    env: dict[str, str]  # with its key, which can list, as all of Garage's can
    run: Callable[[str], str]  # one of its commands


@contextlib.contextmanager
def garage(root: Path) -> Iterator[Garage]:
    """Yields a Garage with the bucket `bar` made."""
    (home := root / "garage").mkdir()
    port, peers, (key, secret) = free_port(), f"127.0.0.1:{free_port()}", GARAGE_KEY
    (settings := home / "garage.toml").write_text(f"""metadata_dir = '{home}/meta'\ndata_dir = '{home}/data'\ndb_engine = 'sqlite'
        replication_factor = 1\nrpc_secret = '{secret}'\nrpc_bind_addr = '{peers}'\nrpc_public_addr = '{peers}'
        [s3_api]\ns3_region = 'us-east-1'\napi_bind_addr = '127.0.0.1:{port}'\nroot_domain = '{GARAGE_DOMAIN}'""")

    def run(words: str) -> str:
        return subprocess.run(["garage", "-c", settings, *words.split()], env=ENV, capture_output=True, text=True, check=True).stdout

    with serving("garage", "-c", settings, "server", port=port) as endpoint:
        run(f"layout assign --zone here --capacity 1G {run('node id --quiet').partition('@')[0]}")
        for step in "layout apply --version 1", "bucket create bar", f"key import --yes {key} {secret}":
            run(step)
        run(f"bucket allow --read --write bar --key {key}")
        yield Garage(endpoint, ENV | {"AWS_ACCESS_KEY_ID": key, "AWS_SECRET_ACCESS_KEY": secret}, run)


def s3_url(endpoint: str) -> str:
    return f"s3://bar/space?endpoint={endpoint}&region=us-east-1"


def s3(endpoint: str, method: str, path: str, body: str | None = None) -> int:
    """Sends one signed request; returns its HTTP status."""
    need("curl")
    argv = [
        "curl",
        "-s",
        "-o",
        os.devnull,
        "-w",
        "%{http_code}",
        "--aws-sigv4",
        "aws:amz:us-east-1:s3",
        "--user",
        f"{KEY}:{SECRET}",
        "-H",
        "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        "-X",
        method,
        *(["--data", body] if body else []),
        endpoint + path,
    ]
    return int(subprocess.run(argv, env=ENV, capture_output=True, timeout=30).stdout)


def webdav(folder: Path) -> contextlib.AbstractContextManager[str]:
    """Serves the folder with no login. It lists only for PROPFIND."""
    folder.mkdir()
    return serving(
        "rclone", "serve", "webdav", folder, "--addr", "ADDR", "--config", os.devnull, "--disable-dir-list", "--dir-cache-time", "1s"
    )


@contextlib.contextmanager
def front(server: str, rule: Callable[[str, SplitResult, Headers], Answer | None]) -> Iterator[str]:
    """Yields a URL that passes requests to `server`, unless `rule(method, url, headers)` returns a (status, body). It also serves as an HTTP proxy."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def serve(self) -> None:
            body, headers = self.rfile.read(int(self.headers.get("Content-Length", 0))), []
            if answer := rule(self.command, urlsplit(self.path), self.headers):
                status, reply = answer
            else:
                with contextlib.closing(http.client.HTTPConnection(urlsplit(server).netloc)) as behind:
                    behind.request(self.command, self.path, body or None, dict(self.headers))
                    response = behind.getresponse()
                    status, headers, reply = response.status, response.getheaders(), response.read()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_PUT = do_DELETE = do_HEAD = do_POST = do_OPTIONS = do_PROPFIND = do_MKCOL = serve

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
