"""A working rclone store is out for good if it wraps a remote that is given an option with a slash, such as a key file.

Cranny takes `NAME,OPTION=/PATH:` for a relative folder.

Right: it saves, since every path is a full one. CONTROL=1 leaves the option in the wrapped remote's own settings.
"""

from rig import CONTROL, Rig, bar, expect, need
from servers import ENV


@bar
def check() -> str:
    need("rclone")
    with Rig() as rig:
        desk = rig.device("desk")
        config, place = rig.root / "rclone.conf", rig.root / "place"
        remotes = f"[inner]\ntype = alias\nremote = {place}\n[outer]\ntype = alias\nremote = inner"
        config.write_text(f"{remotes}:\n")
        desk.env = ENV | {"RCLONE_CONFIG": str(config)}
        desk.do("create", desk.folder, "--store", "rclone:outer:store", "--staleness", "0s")
        if not CONTROL:
            config.write_text(f"{remotes},remote={place}:\n")
        desk.write("story.txt", b"A story.\n")
        status, _ = desk.attempt("sync")
        expect(status == 0, f"`sync` exits {status}: {desk.stderr[:250]}")
        return "saved"
