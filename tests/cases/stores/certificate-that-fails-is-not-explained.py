"""Ana's store has a certificate that must not be trusted, each time for another reason, or it speaks no TLS at all.

All but the first two are self-signed and named in SSL_CERT_FILE, which excuses neither their name nor their dates.

Right: each is refused, with its reason and its cure. CONTROL=1 has only a sound one, which works.
"""

import re
import subprocess
from pathlib import Path

from hosted import nginx, serve
from rig import CONTROL, TOKEN, Rig, bar, expect, need
from servers import ENV, free_port

MAKE = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -config /dev/null"
HERE, AUTHORITY = "-addext subjectAltName=IP:127.0.0.1", "-addext basicConstraints=critical,CA:TRUE"
# For each: when it is made, its options, the certificate that is trusted, and what must be said.
KINDS = {
    "stranger": ("+0d", f"{HERE} -addext basicConstraints=CA:FALSE", "sound", "no authority .* SSL_CERT_FILE"),
    "own": ("+0d", f"{HERE} {AUTHORITY}", "sound", "self-signed.* SSL_CERT_FILE"),
    "elsewhere": ("+0d", f"-addext subjectAltName=DNS:cellar.invalid {AUTHORITY}", "elsewhere", "another name.*subjectAltName"),
    "old": ("-90d", f"{HERE} {AUTHORITY}", "old", r"expired on \d{4}-\d\d-\d\d.*clock"),
    "early": ("+90d", f"{HERE} {AUTHORITY}", "early", r"valid only from \d{4}-\d\d-\d\d.*Set the clock"),
    "sound": ("+0d", f"{HERE} {AUTHORITY}", "missing", "no certificates to trust"),
}


def make(root: Path, name: str, shift: str, options: str) -> None:
    words = f"{MAKE} -subj /CN={name} -keyout {name}.key -out {name}.pem {options}"
    subprocess.run([need("faketime"), "-f", shift, need("openssl"), *words.split()], cwd=root, capture_output=True, check=True)


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as store:
        ana, wrong = rig.device("ana"), []

        def try_store(url: str, trusted: str, reason: str) -> None:
            ana.env = ENV | {"SSL_CERT_FILE": str(rig.root / f"{trusted}.pem"), "SSL_CERT_DIR": "", "CRANNY_STORE_TOKEN": TOKEN}
            status = ana.attempt("store", "check", url)[0]
            if status != 0 if CONTROL else status == 0 or not re.search(reason, " ".join(ana.stderr.split())):
                wrong.append(f"`store check` exits {status}, and does not say {reason!r}: {ana.stderr}")

        for name, (shift, options, *_) in KINDS.items():
            make(rig.root, name, shift, options)
        for name, (*_, trusted, reason) in KINDS.items():
            port, shown = free_port(), "sound" if CONTROL else name
            tls = f"listen 127.0.0.1:{port} ssl; ssl_certificate ../{shown}.pem; ssl_certificate_key ../{shown}.key;"
            with nginx(rig.root / f"nginx-{name}", f"{tls} location / {{ proxy_pass {store}; }}"):
                try_store(f"https://127.0.0.1:{port}", "sound" if CONTROL else trusted, reason)
        try_store(store if CONTROL else store.replace("http:", "https:"), "sound", "does not speak TLS")
        expect(not wrong, "\n".join(wrong))
        return "each refusal has its reason"
