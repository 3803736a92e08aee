"""Ana's bucket is named in the host name, as Amazon's always is. She puts the static page into that bucket, and `cranny page` takes it.

The page's origin is the very one that Cranny sends every request to, and anyone with the store's key may replace the page there.
But `page` compares it only with the endpoint, to which no request goes.

Right: a store's origin is refused as the page. With CONTROL=1 the bucket is named in the path.
"""

import contextlib
import select
import socket
import subprocess
import threading

from hosted import free_port, nginx
from rig import CONTROL, Rig, bar, expect, need
from servers import GARAGE_DOMAIN, garage, s3_url


def tunnel(port: int) -> str:
    """The URL of a proxy that leads every CONNECT to this port of the loopback."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=128)

    def carry(near: socket.socket) -> None:
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
            near.recv(4096)
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (ready := select.select([near, far], [], [])[0]) and (data := ready[0].recv(1 << 20)):
                (far if ready[0] is near else near).sendall(data)

    def accept() -> None:
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


@bar
def check() -> str:
    host = GARAGE_DOMAIN if CONTROL else f"bar.{GARAGE_DOMAIN}"
    with Rig() as rig, garage(rig.root) as server:
        words = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=s3 -addext subjectAltName=DNS:{host}"
        subprocess.run(
            [need("openssl"), *words.split(), "-keyout", "s3.key", "-out", "s3.pem"], cwd=rig.root, capture_output=True, check=True
        )
        port = free_port()
        settings = f"""listen 127.0.0.1:{port} ssl; ssl_certificate ../s3.pem; ssl_certificate_key ../s3.key;
            location / {{ proxy_set_header Host $http_host; proxy_pass {server.endpoint}; }}"""
        with nginx(rig.root / "nginx", settings):
            ana = rig.device("ana")
            ana.env = server.env | {"https_proxy": tunnel(port), "SSL_CERT_FILE": str(rig.root / "s3.pem")}
            url = s3_url(f"https://{GARAGE_DOMAIN}") + ("" if CONTROL else "&style=host")
            ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
            page = f"https://{host}/{'bar/' if CONTROL else ''}space/cranny.html"
            status, _ = ana.attempt("page", page)
            expect(status != 0, f"`page {page}` exits 0, though the store's requests all go to {host}")
            assert "store" in ana.stderr, ana.stderr
            return "the page is refused"
