"""An operator adds a second WebDAV server for content only, so that large files have two copies. It changes one bit of one copy. Then the first server dies.

Right: after `store add` has exited 0, the new store alone has the film. With CONTROL=1 no bit is changed.
"""

import os

from rig import CONTROL, Rig, bar, expect
from spoiling_dav import SpoilingDav


@bar
def check() -> str:
    with Rig() as rig, SpoilingDav() as first, SpoilingDav() as second:
        ana = rig.found("ana")
        del ana.env["http_proxy"]
        old, new = (f"webdav+{it.endpoint}/space" for it in (first, second))
        ana.do("store", "add", ana.folder, old, "--content-only", "--staleness", "0s")
        ana.write("film.mov", film := os.urandom(20_000_000))
        ana.do("sync")
        ana.do("evict", ana.folder)
        sizes = {len(it) for it in first.objects.values() if len(it) > 500_000}
        second.spoils = None if CONTROL else lambda body: len(body) in sizes
        ana.do("store", "add", ana.folder, new, "--content-only", "--staleness", "0s")
        assert second.spoils is None, "setting up: nothing was spoiled"
        first.objects.clear()
        ana.attempt("store", "destroyed", ana.folder, old)
        ana.attempt("get", ana.folder / "film.mov")
        expect(ana.tree().get("film.mov") == film, f"`store add` exited 0, and without the first store `get` says {ana.stderr.strip()!r}")
        return "the new store has the film"
