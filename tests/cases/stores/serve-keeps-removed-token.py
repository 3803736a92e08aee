"""`cranny serve` goes on taking a removed token, for good and without a word, if the token file stops being readable.

The operator takes the lost laptop's line out of the token file, and adds a line for its successor with a
remark that the editor saves in Latin-1. (A file that is deleted, or that `sudo` leaves unreadable to the
server's user, does the same.) The server fails to read the file, ignores that, and keeps the old list.

Right: the removed token is refused within a second. CONTROL=1 saves the remark in UTF-8.
"""

import contextlib
import http.client
import time
from urllib.parse import urlsplit

from hosted import serve
from rig import CONTROL, Rig, bar, expect
from servers import ENV


def status_with(url: str, token: str) -> int:
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as connection:
        connection.request("GET", "/space/name", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status


@bar
def check() -> str:
    with Rig() as rig:
        tokens = rig.root / "tokens"
        tokens.write_text("desk-token # desk\nlost-token # laptop\n")
        with serve(rig.root / "store", "--token-file", tokens, env={k: v for k, v in ENV.items() if k != "CRANNY_STORE_TOKEN"}) as url:
            expect(status_with(url, "lost-token") == 404, "set-up: the token was to work at first")
            tokens.write_text("desk-token # desk\nnew-token # Zo\u00eb's new laptop\n", encoding="utf-8" if CONTROL else "latin-1")
            time.sleep(10)
            with contextlib.suppress(ConnectionError):
                expect(status_with(url, "lost-token") != 404, "10 s after its line was removed, the token is still taken")
            return "the removed token is refused"
