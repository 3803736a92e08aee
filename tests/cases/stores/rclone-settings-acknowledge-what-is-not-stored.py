"""Ana's rclone settings change, each time so that rclone acknowledges a put that the store does not have.

Dropbox's `batch_mode = async` is of this kind, but its address cannot be set. A cache that uploads later stands in for it.
Right: whenever `sync` exits 0, Ben gets the file. Otherwise it names the setting.
CONTROL=1 leaves her settings alone.
"""

from hosted import pair
from rig import CONTROL, Rig, bar, expect, need
from servers import ENV


@bar
def check() -> str:
    need("rclone")
    outcomes = []
    for setting in ["tmp_upload_path", "TMP_UPLOAD_PATH", "connection string", "global.dry_run"]:
        with Rig() as rig:
            store, later, config = rig.root / "store", rig.root / "later", rig.root / "rclone.conf"
            alias = f"[disk]\ntype = local\n[drive]\ntype = alias\nremote = disk:{store}\n"
            cache = f"[disk]\ntype = local\n[drive]\ntype = cache\nremote = disk:{store}\ndb_path = {rig.root}/db\ninfo_age = 0s\n"
            config.write_text(alias)
            ana, ben = pair(rig, ["rclone:drive:space"], ENV | {"RCLONE_CONFIG": str(config)})
            rig.settle(ana, ben)
            wrapper = f"[drive]\ntype = alias\nremote = inner,tmp_upload_path={later}:\n"
            text, variables = {
                "tmp_upload_path": (f"{cache}tmp_upload_path = {later}\n", {}),
                "TMP_UPLOAD_PATH": (cache, {"RCLONE_CONFIG_DRIVE_TMP_UPLOAD_PATH": str(later)}),
                "connection string": (cache.replace("[drive]", "[inner]") + wrapper, {}),
                "global.dry_run": (f"{alias}global.dry_run = true\n", {}),
            }[setting]
            if not CONTROL:
                (rig.root / "ana.conf").write_text(text)
                ana.env = ana.env | variables | {"RCLONE_CONFIG": str(rig.root / "ana.conf")}
            ana.write("story.txt", b"A story.\n")
            if ana.attempt("sync", "--timeout", "20s")[0]:
                expect("rclone config" in ana.stderr, f"with {setting}, `sync` does not name the cause: {ana.stderr}")
                outcomes.append("refused")
                continue
            ben.do("sync")
            expect("story.txt" in ben.tree(), f"with {setting}, `sync` exits 0, and the store does not have the file")
            outcomes.append("saved")
    return ", ".join(outcomes)
