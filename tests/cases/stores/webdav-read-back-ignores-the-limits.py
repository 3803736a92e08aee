"""Ana is on a metered line, and her host allows few requests. She sets `limit --down 100kB`, and `rate=4` on her WebDAV URL. Neither holds.

Over `http://` each put is read back, and that get passes the download limit and the rate by. Saving a film of 60 MB downloads
60 MB as fast as it goes up, and sends more requests a second than the URL allows.

Right: both limits count every request. With CONTROL=1 the same server is reached over TLS, where nothing is read back.
"""

import os
import subprocess

from hosted import free_port, nginx
from rig import CONTROL, Rig, bar, expect, need
from servers import ENV

RATE, DOWN, BLOB = 4, 100_000, 8 << 20
TIMEOUT = 45


@bar
def check() -> str:
    with Rig() as rig:
        words = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=nas -addext subjectAltName=IP:127.0.0.1"
        subprocess.run(
            [need("openssl"), *words.split(), "-keyout", "nas.key", "-out", "nas.pem"], cwd=rig.root, capture_output=True, check=True
        )
        secure, log = free_port(), rig.root / "nginx" / "timed.log"
        settings = f"""listen 127.0.0.1:{secure} ssl; ssl_certificate ../nas.pem; ssl_certificate_key ../nas.key;
            root data; dav_methods PUT DELETE MKCOL; access_log timed.log timed;"""
        with nginx(rig.root / "nginx", settings, 'log_format timed "$msec $body_bytes_sent";') as plain:
            ana = rig.device("ana")
            ana.env = ENV | {"SSL_CERT_FILE": str(rig.root / "nas.pem")}
            server = f"https://127.0.0.1:{secure}" if CONTROL else plain
            ana.do("create", ana.folder, "--store", f"webdav+{server}/space?rate={RATE}", "--staleness", "0s")
            ana.do("limit", ana.folder, "--down", "100kB")
            before = len(log.read_text().splitlines())
            ana.write("film.mov", os.urandom(60_000_000))
            ana.attempt("sync", "--timeout", f"{TIMEOUT}s")
            rows = [[float(word) for word in line.split()] for line in log.read_text().splitlines()[before:]]
        span, down = rows[-1][0] - rows[0][0], sum(size for _, size in rows)
        said = f"in {span:.0f} s it sent {len(rows)} requests at rate={RATE}, and downloaded {down / 1e6:.1f} MB at a limit of 100 kB/s"
        expect(down <= DOWN * span + BLOB and len(rows) <= RATE * (span + 1), said)
        return said
