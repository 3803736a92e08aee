"""`attach` overwrites an unsaved edit, if that took the file back to the text of an earlier version.

Ana takes a name out of her story again, moves the folder, and runs `attach --from`. The folder and the index
are of one age, and the file has a new time. Yet it passes for an old copy, and the name is put back.

Right: "files that are there are kept".
CONTROL=1: her edit leaves a text that the story never had.
"""

import rig
from rig import CONTROL

FIRST = b"a source told us\n"
EDITED = b"a source has told us\n" if CONTROL else FIRST


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        for text in (FIRST, b"a source, the deputy mayor, told us\n"):
            ana.write("story.txt", text)
            ana.do("sync")
        ana.write("story.txt", EDITED)
        old = ana.folder
        ana.folder = old.rename(old.with_name("newsroom"))
        status, _ = ana.attempt("attach", ana.folder, "--from", old)
        figure = f"`attach` exits {status}; ana has {ana.tree()}"
        rig.expect(EDITED in ana.tree().values(), figure)
        return figure
