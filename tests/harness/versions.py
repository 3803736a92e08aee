"""A bucket that keeps versions, behind a relay that can fail chosen requests."""

import contextlib
import re
from collections.abc import Callable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from hosted import ask
from servers import KEY, SECRET, s3
from world import thread

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def undelete(endpoint: str) -> None:
    listing = ask(endpoint, (KEY, SECRET), "GET", "/bar?versions=")[1].decode()
    for name, version in re.findall(r"<DeleteMarker>.*?<Key>(.*?)</Key>.*?<VersionId>(.*?)</VersionId>", listing):
        s3(endpoint, "DELETE", f"/bar/{name}?versionId={version}")


class Relay(ThreadingHTTPServer):
    """Passes requests on to a server, and answers 503 to those that it `refuses`."""

    request_queue_size = 1024

    def __init__(self, address: str) -> None:
        self.refuses: Callable[[str, str], bool] = lambda method, target: False
        relay = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def serve(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers, data = 503, [("Content-Length", "0")], b""
                if not relay.refuses(self.command, self.path):
                    with contextlib.closing(HTTPConnection(address)) as server:
                        server.request(self.command, self.path, body, dict(self.headers))
                        reply = server.getresponse()
                        status, headers, data = reply.status, reply.getheaders(), reply.read()
                self.send_response_only(status)
                for name, value in headers:
                    if name.lower() not in ("content-length", "transfer-encoding"):
                        self.send_header(name, value)
                self.send_header("Content-Length", str(len(data)))
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_PUT = do_DELETE = do_POST = serve

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        thread(self.serve_forever)

    def handle_error(self, *_: object) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.socket.close()
