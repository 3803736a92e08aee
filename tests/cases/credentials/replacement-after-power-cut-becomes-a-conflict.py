"""Two runs of `sync` are killed between writing the folder's age and flushing it, and the power then fails. Ana replaces a file.

The age that comes back is one that the index has dropped, so the folder passes for a backup, and her new file becomes a conflict copy.
The case takes the unflushed writes back itself.

Right: the new file is an edit. CONTROL=1: only one run is killed.
"""

import subprocess

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    strace = rig.need("strace")
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("story.txt", b"\0a draft")
        world.settle(ana)
        age = ana.folder / ".cranny/age"
        flushed = age.read_bytes()
        ana.write("notes.txt", b"notes")
        for _ in range(1 if CONTROL else 2):
            before = age.read_bytes()
            killer = [strace, "-f", "-P", str(age), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:signal=KILL"]
            status = subprocess.run([*killer, *ana.argv("sync")], env=ana.env, capture_output=True, timeout=120).returncode
            rig.expect(status != 0 and age.read_bytes() != before, "setting up: `sync` was not killed after writing the age")
        age.write_bytes(flushed)  # The power fails here.

        ana.write("new", b"\0the finished story")
        (ana.folder / "new").rename(ana.folder / "story.txt")
        world.settle(ana)
        rig.expect(ana.tree() == {"notes.txt": b"notes", "story.txt": b"\0the finished story"}, f"Ana has {ana.tree()}")
        return "the new file is an edit"
