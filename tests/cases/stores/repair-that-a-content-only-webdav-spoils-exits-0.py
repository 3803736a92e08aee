"""Large files are on a WebDAV server for content only, over http://. It has lost a blob, and changes one bit of the copy that `check --repair` puts.

Right: if the command exits 0, Ben gets the film. With CONTROL=1 no bit is changed.
"""

import os

from rig import CONTROL, Rig, bar, expect
from spoiling_dav import SpoilingDav


@bar
def check() -> str:
    with Rig() as rig, SpoilingDav() as server:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben", "--names-only")
        del ana.env["http_proxy"], ben.env["http_proxy"]
        ana.do("store", "add", ana.folder, f"webdav+{server.endpoint}/space", "--content-only", "--staleness", "0s")
        ana.write("film.mov", film := os.urandom(20_000_000))
        ana.do("sync")
        del server.objects[max(server.objects, key=lambda name: len(server.objects[name]))]
        server.spoils = None if CONTROL else lambda body: len(body) > 500_000
        status, lines = ana.attempt("check", ana.folder, "--repair")
        assert server.spoils is None, "setting up: nothing was spoiled"
        ben.attempt("sync")
        ben.attempt("get", ben.folder / "film.mov")
        expect(
            status or ben.tree().get("film.mov") == film, f"`check --repair` exits 0 with {lines}, and Ben is told {ben.stderr.strip()!r}"
        )
        return f"`check --repair` exits {status}"
