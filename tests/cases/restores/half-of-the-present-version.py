"""A backup program is killed in a file that Cranny had just fetched in the very same version.

Those bytes could also be a user's edit, like the deletion of a last paragraph.
Right: the half reaches nobody unless its user confirms it, and the deletion of a paragraph is saved as ever.
CONTROL=1: the backup program writes the whole files.
"""

import os
import shutil

import rig
from disks import run
from holds import answer
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        recording = os.urandom(3_000_000)
        files = {"recording": recording, "notes.txt": b"a note\n", "report.txt": b"first\n\nlast\n"}
        for name, content in files.items():
            ben.write(name, content)
        world.settle(ben, ana)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)
        shutil.rmtree(ana.folder)
        ana.folder.mkdir()
        run("cp", "-a", backup / ".cranny", ana.folder)
        answer(ana, "--undo", *files)

        ana.write("report.txt", b"first\n")
        if not CONTROL:
            ana.write("recording", recording[: 2 << 20])
            ana.write("notes.txt", b"")
        ana.attempt("sync")
        ben.do("sync")
        sizes = {name: (ben.folder / name).stat().st_size for name in files}
        rig.expect(sizes == {"recording": len(recording), "notes.txt": 7, "report.txt": 6}, f"ben has {sizes}")
        held = ana.do("deletions", ana.folder)[0]["held_overwrites"]
        rig.expect(held == (0 if CONTROL else 2), f"{held} files are held")
        ana.do("deletions", ana.folder, "--undo")
        world.settle(ana, ben)
        rig.expect(ana.tree() == ben.tree() and (ana.folder / "recording").read_bytes() == recording, "the halves stay")

        ana.write("notes.txt", b"")
        ana.attempt("sync")
        ana.do("deletions", ana.folder, "--confirm")
        ben.do("sync")
        rig.expect((ben.folder / "notes.txt").read_bytes() == b"", "a confirmed edit does not arrive")
        return "held, undone and confirmed"
