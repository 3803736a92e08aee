"""The directory that `cranny serve` makes can be listed and read by every account on that computer, with no token.

docs/guide/stores.md calls objects' names secrets, and `done` waits for any credential that can list. `serve` makes its log
private for that reason, and leaves the objects themselves to the umask.

Right: a directory that `serve` makes is its user's alone. CONTROL=1 sets the umask to 077.
"""

import http.client
import os
import subprocess
from urllib.parse import urlsplit

from hosted import serve
from rig import CONTROL, TOKEN, Rig, bar, expect, need_root

NOBODY = 65534


@bar
def check() -> str:
    need_root()  # to become another user
    os.umask(0o077 if CONTROL else 0o022)
    with Rig() as rig, serve(rig.root / "store", "--home", rig.root / "home") as url:
        connection = http.client.HTTPConnection(urlsplit(url).netloc)
        connection.request("PUT", "/space/secret-name", b"sealed", {"Authorization": f"Bearer {TOKEN}"})
        expect(connection.getresponse().status == 204, "set-up: the put")
        other = subprocess.run(
            ["grep", "-r", "sealed"], cwd=rig.root / "store", user=NOBODY, group=NOBODY, extra_groups=[], capture_output=True
        )
        expect(not other.stdout, f"another account lists and reads the store: {other.stdout!r}")
        return "another account sees nothing"
