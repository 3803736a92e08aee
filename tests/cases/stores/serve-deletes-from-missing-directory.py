"""`cranny serve` answers 204 to a delete, and 404 to a get, while its directory is missing. `done` is false.

A space has four stores, all `cranny serve`. The directory of the fourth, which holds files and no keys, is on a
drive that drops out (here: it is renamed) while the server runs. The server fails puts with 500, but
acknowledges every delete and reads every name back as absent. The revocation is `done`. When the drive is
back it holds all that it did, and keys taken from the laptop fetch documents that it never had.

Right: `serve` acknowledges only what is on disk, and a missing directory is an outage. So `done` waits, or
else the keys open nothing. CONTROL=1 leaves the directory in place.
"""

import contextlib
import random

from hosted import crack, pair, serve
from rig import CONTROL, TOKEN, Rig, bar, expect
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig, contextlib.ExitStack() as stack:
        drive, away = rig.root / "drive", rig.root / "away"
        urls = [stack.enter_context(serve(path)) + "/space" for path in (rig.root / "a", rig.root / "b", rig.root / "c", drive / "objects")]
        desk, laptop = pair(rig, urls, ENV | {"CRANNY_STORE_TOKEN": TOKEN})
        expect(
            {line["url"]: line["role"] for line in desk.do("store", "list")}[urls[3]] == "content",
            "set-up: the fourth store was not to be a home",
        )
        laptop.do("evict", laptop.folder)
        for number in range(8):
            desk.write(f"source-{number}.bin", random.randbytes(200_000))
            desk.do("sync")
        rig.settle(desk, laptop)
        expect(not laptop.tree(), "set-up: the laptop was to hold names only")
        keys = rig.root / "keys"
        crack(laptop.home, "--keys-only", "--save-keys", keys)

        if not CONTROL:
            drive.rename(away)
        _, lines = desk.attempt("revoke", "laptop", "--since", "now", "--timeout", "40s")
        if "done" not in {line.get("state") for line in lines}:
            expect(not CONTROL, "the revocation did not finish")
            return "`done` waits for the drive"
        if not CONTROL:
            away.rename(drive)
        report = crack(laptop.home, "--keys", keys)
        figure = f"after `done`, the laptop's keys gain {report['gains']} objects and open {len(report['documents'])} documents"
        expect(not report["gains"], figure)
        return figure
