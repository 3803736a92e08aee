"""Ana gives her own store a certificate with the usual `openssl req -x509`, and names that very file in SSL_CERT_FILE, as the guide says.

curl is content. Cranny is not, since openssl marks such a certificate as an authority's. All that Ana is told is a library's
`CaUsedAsEndEntity`, as an outage that may pass.

Right: the store works. CONTROL=1 adds `basicConstraints=CA:FALSE`.
"""

import subprocess

from hosted import nginx, serve
from rig import CONTROL, TOKEN, Rig, bar, expect, need
from servers import ENV, free_port

MAKE = "req -x509 -newkey rsa:2048 -nodes -days 30 -subj /CN=cellar -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem"


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as store:
        kind = ["-addext", f"basicConstraints=critical,CA:{'FALSE' if CONTROL else 'TRUE'}"]  # the second is openssl's default
        subprocess.run([need("openssl"), *MAKE.split(), *kind, "-config", "/dev/null"], cwd=rig.root, capture_output=True, check=True)
        port = free_port()
        tls = f"listen 127.0.0.1:{port} ssl; ssl_certificate ../cert.pem; ssl_certificate_key ../key.pem;"
        with nginx(rig.root / "nginx", f"{tls} location / {{ proxy_pass {store}; }}"):
            ana, url = rig.device("ana"), f"https://127.0.0.1:{port}"
            ana.env = ENV | {"SSL_CERT_FILE": str(rig.root / "cert.pem"), "CRANNY_STORE_TOKEN": TOKEN}
            curl = subprocess.run([need("curl"), "-s", "--cacert", rig.root / "cert.pem", url], env=ENV, capture_output=True)
            expect(curl.returncode == 0, "set-up: curl refuses it too")
            status, lines = ana.attempt("store", "check", url)
            expect(status == 0, f"`store check` exits {status}: {lines} {ana.stderr}")
            return "the store works"
