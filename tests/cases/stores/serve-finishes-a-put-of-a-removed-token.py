"""A put that began before its token was removed overwrites an object at any later time.

`serve` checks the token when the headers come, and waits for the body with no limit. Whoever has the lost laptop's token
begins a put and holds its last byte back. The operator removes the token, and a device with a good one puts the object
right. Then the last byte comes, and the object is overwritten.

Right: a second after its removal, a token changes nothing (ST14). CONTROL=1 begins the put after the removal.
WAIT=N holds it for N seconds.
"""

import contextlib
import http.client
import os
import time
from urllib.parse import urlsplit

from hosted import serve
from rig import CONTROL, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig:
        tokens, wait = rig.root / "tokens", int(os.environ.get("WAIT", 10))
        tokens.write_text("desk-token\nlost-token\n")
        env = {k: v for k, v in ENV.items() if k != "CRANNY_STORE_TOKEN"}
        with serve(rig.root / "store", "--token-file", tokens, "--home", rig.root / "home", env=env) as url:

            def begin(method: str, token: str, body: bytes = b"", held: int = 0) -> http.client.HTTPConnection:
                connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=10)
                connection.request(
                    method, "/space/name", body, {"Authorization": f"Bearer {token}", "Content-Length": str(len(body) + held)}
                )
                return connection

            slow = None if CONTROL else begin("PUT", "lost-token", b"junk", held=1)
            time.sleep(0.5)
            tokens.write_text("desk-token\n")
            time.sleep(wait)
            expect(begin("GET", "lost-token").getresponse().status == 401, "set-up: the token was to be refused")
            expect(begin("PUT", "desk-token", b"good").getresponse().status == 204, "set-up: the good put")
            with contextlib.suppress(OSError, http.client.HTTPException):
                slow = slow or begin("PUT", "lost-token", b"junk", held=1)
                slow.send(b"!")
                slow.getresponse()
            stored = begin("GET", "desk-token").getresponse().read()
            expect(stored == b"good", f"{wait} s after its removal, the token overwrote an acknowledged object with {stored!r}")
            return "the removed token changed nothing"
