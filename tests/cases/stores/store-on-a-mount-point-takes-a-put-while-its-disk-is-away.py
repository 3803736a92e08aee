"""The directory of a `cranny serve` is itself a mount point. Its disk drops off for a moment, between two looks of any device.

The server puts objects on the mount point, confirms deletions there, and says that all else is absent.

Right: it fails every request while the disk is away, and goes on once that is back. CONTROL=1 keeps the store below the mount point.
"""

import contextlib
import http.client
from urllib.parse import urlsplit

from disks import run, unmount
from hosted import serve
from rig import CONTROL, TOKEN, Rig, bar, expect, need_root


def ask(url: str, method: str, name: str) -> int:
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc)) as server:
        server.request(method, f"/space/{name}", b"x" if method == "PUT" else None, {"Authorization": f"Bearer {TOKEN}"})
        return server.getresponse().status


@bar
def check() -> str:
    need_root()
    with Rig() as rig, contextlib.ExitStack() as stack:
        disk, point = rig.root / "disk", rig.root / "point"
        for folder in disk, point:
            folder.mkdir()
            stack.callback(unmount, folder)
        run("mount", "-t", "tmpfs", "tmpfs", disk)
        run("mount", "--bind", disk, point)
        with serve(point / "store" if CONTROL else point) as url:
            assert ask(url, "PUT", "old") == 204
            unmount(point)
            away = [ask(url, "PUT", "new"), ask(url, "GET", "old"), ask(url, "DELETE", "old")]
            expect(away == [500] * 3, f"with the disk away, a put, a get and a deletion are answered {away}")
            run("mount", "--bind", disk, point)
            back = [ask(url, "PUT", "new"), ask(url, "GET", "old")]
            expect(back == [204, 200], f"with the disk back, a put and a get are answered {back}")
        return "it waits for its disk"
