"""Ana's office begins to inspect TLS. She adds its root certificate to her computer's, and curl works again at once. Cranny does not.

`cranny run` read the roots when it started, and never reads them again. `cranny sync` goes through it, and so fails too. Neither says to restart.

Right: her work is saved within about 30 s of the new root (60 s are allowed). CONTROL=1 restarts `cranny run`.
"""

import contextlib
import socket
import subprocess
import threading

from hosted import nginx, serve
from rig import CONTROL, TOKEN, Rig, after, bar, expect, need, wait_until
from servers import ENV, free_port


class Network:
    """Passes TCP connections on to a port, which can change."""

    def __init__(self, port: int) -> None:
        self.to, self.listener = port, socket.create_server(("127.0.0.1", 0))
        self.open: list[socket.socket] = []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            ends = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.to))
            self.open += ends
            for source, sink in ends, ends[::-1]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=(source, sink), daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        self.end(sink)

    def end(self, *ends: socket.socket) -> None:
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as store, contextlib.ExitStack() as stack:
        ports = {"public": free_port(), "office": free_port()}
        for name, port in ports.items():
            leaf = f"-CA {name}-ca.pem -CAkey {name}-ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
            for file, extra in (f"{name}-ca", ""), (name, leaf):
                words = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={file} -keyout {file}.key -out {file}.pem"
                subprocess.run([need("openssl"), *words.split(), *extra.split()], cwd=rig.root, capture_output=True, check=True)
            tls = f"listen 127.0.0.1:{port} ssl; ssl_certificate ../{name}.pem; ssl_certificate_key ../{name}.key;"
            stack.enter_context(nginx(rig.root / f"nginx-{name}", f"{tls} location / {{ proxy_pass {store}; }}"))
        network, roots, ana = Network(ports["public"]), rig.root / "roots.pem", rig.device("ana")
        url = f"https://127.0.0.1:{network.listener.getsockname()[1]}"
        roots.write_text((rig.root / "public-ca.pem").read_text())
        ana.env = ENV | {"SSL_CERT_FILE": str(roots), "CRANNY_STORE_TOKEN": TOKEN}
        ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
        ana.start()
        after(2)
        ana.do("sync")

        network.to = ports["office"]
        network.end(*network.open)
        ana.write("notes.txt", b"Ask about the dredging contract.\n")
        expect(ana.attempt("sync", "--timeout", "5s")[0], "set-up: an unknown root is trusted")
        roots.write_text(roots.read_text() + (rig.root / "office-ca.pem").read_text())
        expect(subprocess.run([need("curl"), "-s", "--cacert", roots, url], env=ENV, capture_output=True).returncode == 0, "set-up: curl")
        if CONTROL:
            ana.stop()
            ana.start()
        wait_until(lambda: after(1) and ana.attempt("sync", "--timeout", "5s")[0] == 0, 60, "the save")
        return "her work is saved"
