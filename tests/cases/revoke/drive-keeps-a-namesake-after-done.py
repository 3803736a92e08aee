"""A drive has six objects under one blob's name, as Google Drive makes of a put that is repeated. A deletion removes one.

Right: at `done` it has none. CONTROL=1 has just one.
"""

import os

from consumer_drive import ConsumerDrive
from hosted import pair
from rig import CONTROL, TOKEN, Rig, bar, expect, need


@bar
def check() -> str:
    need("rclone")
    with Rig() as rig, ConsumerDrive(stale=0, writes_a_second=100, latency=0) as drive:
        desk, _ = pair(rig, [rig.store.url], drive.env(rig.root) | {"CRANNY_STORE_TOKEN": TOKEN})
        desk.do("store", "add", desk.folder, drive.url, "--content-only", "--staleness", "1s")
        desk.write("film.mov", os.urandom(1 << 20) + bytes(16 << 20))
        desk.do("sync")
        (name,) = drive.blobs()
        with drive.lock:
            data = drive.versions[name][0][1]
            drive.versions[name] += [] if CONTROL else [(f"extra-{number}", data) for number in range(5)]
        desk.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        desk.do("store", "cancelled", desk.folder, drive.url, "laptop")
        desk.do("revoke", "laptop", "--since", "now")
        expect(name not in drive.blobs(), "at `done` the drive still serves the old name")
        return "no namesake is left"
