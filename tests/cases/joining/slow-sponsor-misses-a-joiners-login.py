"""The sponsor's answer is slow to reach the store. Meanwhile the waiting laptop takes a login that can list, finds no answer, and is switched off.
It is stolen, and `revoke` says `done`.

Right: `done` waits for that login. CONTROL=1: the laptop takes it before the sponsor looks.
"""

import http.client
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "shared", "laptop") as server:
        desk, laptop = rig.device("desk"), rig.device("laptop")
        missed: Counter[str] = Counter()
        slow: set[str] = set()
        gate = threading.Lock()

        def log_in() -> None:
            laptop.env = login("laptop")
            laptop.do("store", "login", server.url(), "--yes")
            slow.clear()

        class Proxy(BaseHTTPRequestHandler):
            def relay(self) -> None:
                path, body = urlsplit(self.path).path, self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.command == "PUT" and path in slow:
                    with gate:
                        if slow:
                            log_in()
                line = http.client.HTTPConnection(urlsplit(server.address).netloc)
                line.request(self.command, path, body, dict(self.headers))
                reply = line.getresponse()
                missed[path] += (self.command, reply.status) == ("GET", 404)
                self.send_response_only(reply.status)
                for name, value in reply.getheaders():
                    if name not in ("Connection", "Transfer-Encoding"):
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(reply.read())

            do_GET = do_HEAD = do_PUT = do_DELETE = do_MKCOL = do_PROPFIND = relay

        proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
        proxy.socket.listen(256)
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        server.let_list("laptop")
        desk.env = login("shared")
        desk.do("create", desk.folder, "--store", server.url(), "--staleness", "0s")
        invite = desk.field("invite", "invite", desk.folder)
        desk.env = laptop.env = login("shared") | {"http_proxy": f"http://127.0.0.1:{proxy.server_port}"}
        expect(laptop.attempt("join", invite, laptop.folder, "--timeout", "8s")[0] != 0, "set-up: the laptop is in")
        # It has looked for its answer again and again.
        slow.update(path for path, times in missed.items() if times > 3)
        if CONTROL:
            log_in()
        desk.attempt("sync")
        with gate:
            expect("http_proxy" not in laptop.env, "set-up: the answer was not held up")
        desk.env = login("shared")
        expect(not is_done(desk, "30s"), f"`done`, yet the laptop's login lists {server.listed('laptop')} objects")
        desk.do("store", "cancelled", desk.folder, server.url(), "laptop")
        expect(is_done(desk, "60s"), f"never `done`: {desk.stderr}")
        return "`done` waits for the laptop's login"
