"""Deleting an exact duplicate of an open file loses that file's text from every folder.

Ben's editor keeps `story.txt` open for writing, and he saves while Ana has edited it too. Her version
wins the name, but waits because the file is open. His own version is placed as the conflict copy all
the same, so his folder shows his text twice and hers nowhere. He deletes the copy, which is byte for
byte his `story.txt`, and closes the editor. `story.txt` is then replaced by Ana's version, and his
text is in no folder. Right: deleting one of two equal files never takes the other's text away.
CONTROL=1 closes the file before the sync. Ben deletes only a file that equals another that he keeps.
"""

import rig
from rig import CONTROL

BENS = b"ben's afternoon of work\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", b"draft\n")
        world.settle(ana, ben)
        for text in (b"ana's first edit\n", b"ana's second edit\n"):
            ana.write("story.txt", text)
            ana.do("sync")

        with open(ben.folder / "story.txt", "r+b", buffering=0) as editor:
            editor.write(BENS)
            if CONTROL:
                editor.close()
            ben.attempt("sync")
            shown = ben.tree()
            for path, data in shown.items():
                if path != "story.txt" and data == shown["story.txt"]:
                    (ben.folder / path).unlink()
            ben.attempt("sync")
        world.settle(ben, ana)
        figure = f"ben's folder showed {shown}; in the end it has {ben.tree()} and ana's {ana.tree()}"
        rig.expect(BENS in ben.tree().values() and BENS in ana.tree().values(), figure)
        return figure


rig.bar(check)
