"""A relative folder on a local rclone remote is another store in each directory that Cranny runs from.

Right: `create` refuses it with the reason, also behind a remote that wraps it, and takes a full path. If a remote is changed to
such a folder later, the space works where that folder is, and no other is made elsewhere.
"""

import contextlib
import os

from rig import Rig, bar, expect, need
from servers import ENV


@bar
def check() -> str:
    need("rclone")
    with Rig() as rig, contextlib.chdir(rig.root):
        desk = rig.device("desk")
        config = rig.root / "rclone.conf"
        remotes = "[disk]\ntype = local\n[both]\ntype = union\nupstreams = short:\n[short]\ntype = alias\nremote = "
        config.write_text(f"{remotes}place\n")
        desk.env = ENV | {"RCLONE_CONFIG": str(config)}
        for name in ("disk", "short", "both"):
            status, _ = desk.attempt("create", desk.folder, "--store", f"rclone:{name}:store", "--staleness", "0s")
            expect(status == 1 and "full path" in desk.stderr, f"`create` on {name} exits {status}: {desk.stderr}")
        config.write_text(f"{remotes}{rig.root}/place\n")
        desk.do("create", desk.folder, "--store", "rclone:short:store", "--staleness", "0s")
        config.write_text(f"{remotes}place\n")
        desk.write("story.txt", b"A story.\n")
        with contextlib.chdir(desk.folder):
            status, _ = desk.attempt("sync", "--timeout", "5s")
            expect(status == 75 and not os.path.exists("place"), f"`sync` elsewhere exits {status}: {desk.stderr}")
        desk.do("sync")
        return "only the full path is taken, and the store stays where it is"
