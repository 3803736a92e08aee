"""`create` refuses a full path behind rclone's `hasher`, and a `combine` for a relative upstream that the store does not use.

Right: it takes those, and still refuses each path that leads to a relative folder.
"""

import contextlib

from rig import Rig, bar, expect, need
from servers import ENV


@bar
def check() -> str:
    need("rclone")
    with Rig() as rig, contextlib.chdir(rig.root):
        config = rig.root / "rclone.conf"
        config.write_text(
            "[disk]\ntype = local\n[hashed]\ntype = hasher\nremote = disk:\n"
            f"[both]\ntype = combine\nupstreams = full={rig.root}/full near=near\n"
        )
        fit = [f"hashed:{rig.root}/hashed", "both:full/store"]
        for number, remote in enumerate([*fit, "hashed:store", "both:near/store"]):
            desk = rig.device(f"desk-{number}")
            desk.env = ENV | {"RCLONE_CONFIG": str(config), "RCLONE_CACHE_DIR": str(rig.root / "cache")}
            status, _ = desk.attempt("create", desk.folder, "--store", f"rclone:{remote}", "--staleness", "0s")
            is_refused = status == 1 and "full path" in desk.stderr
            expect(status == 0 if remote in fit else is_refused, f"`create` on {remote} exits {status}: {desk.stderr[:250]}")
            if remote in fit:
                desk.write("story.txt", b"A story.\n")
                desk.do("sync")
        return "two taken, and two refused"
