"""Ana's office proxy lets GET, PUT and DELETE out, and refuses other methods with a page of its own. Cranny takes that for the WebDAV server's refusal to list.

She has set the space up at home, where Cranny found that the login lists. At the office she runs `cranny store check FOLDER`, and later revokes
a laptop. `done` comes with nothing asked. From any other network, the laptop's login lists the store and fetches every object, later ones too.

Right: a refusal that is plainly a proxy's (another `Server`, `Via`, `Proxy-Status`) shows nothing, so `done` waits. A proxy that puts its own name on every answer
cannot be told from the store, so `store check` drops no finding without a yes. With CONTROL=1 the proxy passes every method.
"""

import contextlib
import http.client
import random
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from hosted import pair
from rig import CONTROL, Rig, bar, expect
from servers import ENV, serving

LOGIN = {"Authorization": "Basic YW5hOnRpZGVz"}  # ana:tides
PAGE = b"<html><body><h1>Access denied</h1>This network does not allow that request.</body></html>"
OWN = [
    ("Server", "squid"),
    ("Content-Type", "text/html"),
    ("X-Squid-Error", "ERR_ACCESS_DENIED 0"),
    ("Proxy-Status", "office; error=http_request_denied"),
]


def send(url: str, method: str, path: str, headers: dict[str, str], body: bytes = b"") -> tuple[int, list[tuple[str, str]], bytes]:
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request(method, path, body or None, headers)
        answer = connection.getresponse()
        return answer.status, answer.getheaders(), answer.read()


def office_proxy(server: str, is_disguised: bool) -> str:
    class Handler(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def serve(self) -> None:
            body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
            if len(body) < size:
                raise ConnectionAbortedError
            passes = CONTROL or self.command in ("GET", "PUT", "DELETE")
            status, headers, reply = (
                send(server, self.command, urlsplit(self.path).path, dict(self.headers), body) if passes else (403, OWN, PAGE)
            )
            if is_disguised:
                headers = [(name, value) for name, value in headers if name == "Content-Type"] + [("Server", "office")]
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                    self.send_header(name, value)
            self.send_header("Via", "1.1 office")
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_PUT = do_DELETE = do_OPTIONS = do_PROPFIND = do_MKCOL = serve

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, *_: object) -> None:
            pass

    proxy = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


def meet(is_disguised: bool) -> str:
    with Rig() as rig:
        (disk := rig.root / "dav").mkdir()
        options = "--addr ADDR --config /dev/null --disable-dir-list --dir-cache-time 1s --user ana --pass tides".split()
        with serving("rclone", "serve", "webdav", disk, *options) as server:
            desk, _ = pair(rig, [f"webdav+{server}/space"], ENV | {"CRANNY_WEBDAV_USER": "ana", "CRANNY_WEBDAV_PASSWORD": "tides"})
            expect(desk.field("can_list", "store", "list"), "set-up: at home the login is not seen to list")
            desk.env["http_proxy"] = office_proxy(server, is_disguised)
            desk.attempt("store", "check", desk.folder, *([] if is_disguised else ["--yes"]))
            states = {line.get("state") for line in desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "30s")[1]}
            expect("cut-off" in states, f"set-up: no cut-off: {desk.stderr[-200:]}")
            if "done" not in states:
                if is_disguised and not CONTROL:
                    desk.attempt("store", "check", desk.folder, "--yes", "--timeout", "30s")
                    expect(not desk.field("can_list", "store", "list"), "a yes does not drop the finding")
                return "`done` waits"
            desk.write("afterwards.bin", random.randbytes(200_000))
            desk.do("sync")
            names = set(re.findall("/space/[0-9a-f]{40}", send(server, "PROPFIND", "/space/", LOGIN | {"Depth": "1"})[2].decode()))
            fetched = [name for name in names if send(server, "GET", name, LOGIN)[0] == 200]
            expect(not fetched, f"`done` came with nothing asked, and the laptop's login then lists and fetches {len(fetched)} objects")
            return "after `done`, the laptop's login lists nothing"


@bar
def check() -> str:
    return f"{meet(False)}; {meet(True)}"
