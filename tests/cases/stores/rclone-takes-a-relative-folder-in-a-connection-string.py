"""`create` takes an rclone remote that wraps `:local:FOLDER` with a relative folder. That is another store in each directory.

Right: it is refused, as it is behind a named local remote. CONTROL=1 names the local remote.
"""

import contextlib

from rig import CONTROL, Rig, bar, expect, need
from servers import ENV


@bar
def check() -> str:
    need("rclone")
    with Rig() as rig, contextlib.chdir(rig.root):
        desk = rig.device("desk")
        config = rig.root / "rclone.conf"
        config.write_text(f"[disk]\ntype = local\n[short]\ntype = alias\nremote = {'disk' if CONTROL else ':local'}:place\n")
        desk.env = ENV | {"RCLONE_CONFIG": str(config)}
        status, _ = desk.attempt("create", desk.folder, "--store", "rclone:short:store", "--staleness", "0s")
        expect(status == 1 and "full path" in desk.stderr, f"`create` exits {status}")
        return "refused"
