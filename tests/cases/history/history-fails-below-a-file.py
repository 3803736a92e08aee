"""Ana deletes a folder, and gives its name to a file. `history` of a file that was in the folder fails with "Not a directory".

Right: `history` lists the versions of a deleted file. CONTROL=1: the new file has another name.
"""

import shutil

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("notes/monday.txt", b"an interview\n")
        ana.do("sync")
        shutil.rmtree(ana.folder / "notes")
        ana.write("summary" if CONTROL else "notes", b"\0all in one")
        ana.do("sync")
        status, versions = ana.attempt("history", ana.folder / "notes/monday.txt")
        rig.expect(status == 0 and len(versions) == 2, f"`history` exits {status}, and lists {len(versions)} versions")
        return "the versions are listed"
