"""A name in valid UTF-8 holds U+10FFFF, which is one of the characters that stand for stray bytes. It arrives with the byte 0xFF instead.

So does a folder's. A name with both that character and a stray byte is left out with no word.

Right: a name arrives intact, or is skipped and listed. CONTROL=1: it holds U+10FF00, which stands for nothing.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        odd = "\U0010ff00" if CONTROL else "\U0010ffff"
        for name in (f"story-{odd}.txt", f"desk-{odd}/story.txt", f"both-{odd}\udcfe.txt", "stray-\udcff.txt"):
            ana.write(name, b"a story\n")
        skipped = {it["path"].partition("-")[0] for it in ana.attempt("sync")[1][-1]["skipped"]}
        ben.do("sync")
        expected = {name for name in ana.tree() if name.partition("-")[0] not in skipped}
        rig.expect(set(ben.tree()) == expected and "stray" not in skipped, f"Ben has {list(ben.tree())!a}, and Ana skips {skipped}")
        return "no name is changed"
