"""One of three stores is `rclone:disk:store`, on a local remote. Ana runs `cranny sync` from inside her folder.

rclone takes the path from there. That empty place passes for the wiped store: it acknowledges saves, and its objects sync to everyone.
Right: the URL is refused, or means one place wherever a command is typed.
CONTROL=1 stays in the first directory.
"""

import os

import rig
from servers import ENV


@rig.bar
def check() -> str:
    rig.need("rclone")
    with rig.Rig() as world:
        ana = world.device("ana")
        ana.env = ENV | {"HOME": str(world.root), "RCLONE_CONFIG": os.devnull, "RCLONE_CONFIG_DISK_TYPE": "local"}
        urls = ["rclone:disk:store", f"file://{world.root}/second", f"file://{world.root}/third"]
        os.chdir(world.root)
        if ana.attempt("create", ana.folder, *(word for url in urls for word in ("--store", url)), "--staleness", "0s")[0]:
            rig.expect("rclone" in ana.stderr, f"`create` fails: {ana.stderr}")
            return "the URL is refused"
        ana.write("story.txt", b"A story.\n")
        if not rig.CONTROL:
            os.chdir(ana.folder)
        ana.attempt("sync", "--timeout", "20s")
        rig.expect(not (ana.folder / "store").exists(), "the store is made anew in the folder")
        return "the store stays where it is"
