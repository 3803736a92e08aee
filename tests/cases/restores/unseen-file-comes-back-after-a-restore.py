"""A backup has a file that Cranny had not seen yet, and saved only later. Ana restores her disk and deletes that file. It comes back.

Right: it stays deleted. CONTROL=1 takes the backup after the save.
"""

import shutil

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("story.txt", b"a story\n")
        ana.do("sync")
        ana.write("note.txt", b"a note\n")
        if CONTROL:
            ana.do("sync")
        backups = {ana.home: world.root / "home-backup", ana.folder: world.root / "folder-backup"}
        for place, backup in backups.items():
            run("cp", "-a", place, backup)
        ana.do("sync")
        for place, backup in backups.items():
            shutil.rmtree(place)
            run("cp", "-a", backup, place)
        (ana.folder / "note.txt").unlink()
        if ana.attempt("sync")[0]:
            ana.do("deletions", "--confirm", ana.folder)
        rig.expect("note.txt" not in ana.tree(), "the note is back")
        return "the note stays deleted"
