"""Ana's shell still has RCLONE_DRY_RUN=true from trying out a backup script. She syncs a space on an rclone store.

rclone acknowledges each put and stores nothing. `sync` exits 0, and counts the file as saved.
Right: after exit 0, Ben gets the file.
CONTROL=1 leaves the variable out.
"""

import os

import rig
from hosted import pair
from servers import ENV


@rig.bar
def check() -> str:
    rig.need("rclone")
    with rig.Rig() as world:
        env = ENV | {"RCLONE_CONFIG": os.devnull, "RCLONE_CONFIG_DISK_TYPE": "local"}
        ana, ben = pair(world, [f"rclone:disk:{world.root}/store"], env)
        world.settle(ana, ben)
        if not rig.CONTROL:
            ana.env["RCLONE_DRY_RUN"] = "true"
        ana.write("story.txt", b"A story.\n")
        if ana.attempt("sync", "--timeout", "40s")[0]:
            return "`sync` does not call it saved"
        ben.do("sync")
        rig.expect("story.txt" in ben.tree(), "`sync` exits 0, and the store does not have the file")
        return "Ben has the file"
