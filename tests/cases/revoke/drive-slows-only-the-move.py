"""One small bucket and a consumer drive, which takes two writes a second and shows every change late.

Right: large files go to the drive alone and arrive whole, small ones and news never touch it, `cut off` does not wait for it,
and at `done` it serves no old name. The drive is 10 s late, or as many seconds as DRIVE_STALE says, and the film has FILM_MIB MiB.
CONTROL=1 leaves the drive out.
"""

import os
import statistics
import time

from consumer_drive import ConsumerDrive
from hosted import pair
from rig import CONTROL, TOKEN, Device, Rig, bar, expect, need, wait_until

STALE, FILM = int(os.environ.get("DRIVE_STALE", 10)), os.urandom(int(os.environ.get("FILM_MIB", 20)) << 20)
LIMIT = 10 * STALE + 120


def finish(device: Device, *args: str) -> float:
    began = time.monotonic()
    status, _ = device.attempt(*args, "--timeout", f"{LIMIT}s", limit=LIMIT + 10)
    expect(status == 0, f"`{args[0]}` exits {status}: {device.stderr[-300:]}")
    return time.monotonic() - began


def deliver(sender: Device, to: Device, path: str, data: bytes) -> float:
    sender.write(path, data)
    took = wait_until((to.folder / path).exists, LIMIT, f"{path} arrives")
    expect((to.folder / path).read_bytes() == data, f"{path} arrives with other bytes")
    return took


@bar
def check() -> str:
    need("rclone")
    with Rig(stale=3) as rig, ConsumerDrive(STALE) as drive:
        desk, laptop = pair(rig, [rig.store.url], drive.env(rig.root) | {"CRANNY_STORE_TOKEN": TOKEN}, ("--staleness", "3s"))
        folder = str(desk.folder)
        added = 0 if CONTROL else finish(desk, "store", "add", folder, drive.url, "--content-only", "--staleness", f"{STALE}s")
        desk.start()
        laptop.start()
        film = deliver(laptop, desk, "film.mov", FILM)
        in_bucket = sum(map(len, rig.store.objects().values()))
        expect(CONTROL or in_bucket < 1 << 20, f"the bucket holds {in_bucket} bytes")

        quiet, old = time.monotonic(), drive.blobs()
        news = [deliver(laptop, desk, f"note-{number}.txt", b"a note") for number in range(7)]
        expect(not drive.since(quiet), f"small files cost {len(drive.since(quiet))} requests to the drive")

        began = time.monotonic()
        cut_off = finish(desk, "revoke", "laptop", "--since", "now", "--until", "cut-off")
        expect(cut_off < STALE, f"`cut off` took {cut_off:.1f} s")
        if not CONTROL:
            finish(desk, "store", "cancelled", folder, drive.url, "laptop")
        finish(desk, "revoke", "laptop", "--since", "now")
        done = time.monotonic() - began
        expect(not old & drive.blobs(), "at `done` the drive still serves a name that the laptop knows")
        finish(desk, "check", folder)
        sent = sum(it.size for it in drive.log if it.name.endswith("upload_file")) / len(FILM)
        return (
            f"added in {added:.0f} s; film in {film:.0f} s; notes in {statistics.median(news):.1f} s, at most {max(news):.1f}; "
            f"cut off in {cut_off:.1f} s; done in {done:.0f} s; sent {sent:.1f} times the film"
        )
