"""After `attach NEW --from OLD` on a copy of the folder, `travel` exits 0 and leaves OLD full.

Right: it exits 0 only once OLD is gone too, and work that only OLD has needs `--force`.
"""

import rig
from disks import run


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story.txt", b"a source's name\n")
        ben.do("sync")
        old, ben.folder = ben.folder, ben.folder.with_name("new")
        run("cp", "-a", old, ben.folder)
        ben.do("attach", ben.folder, "--from", old)
        (old / "notes.txt").write_bytes(b"the only copy\n")
        rig.expect(ben.attempt("travel")[0] == 1, "it says that all is clear")
        rig.expect(ben.attempt("travel", "--delete-unsynced")[0] != 0 and (old / "notes.txt").exists(), "the notes are lost")
        ben.do("travel", "--delete-unsynced", "--force")
        rig.expect(not old.exists() and not ben.folder.exists(), "a folder is left")
        return "both folders are gone"
