"""A name in valid UTF-8 holds U+10FFFF, which is one of the characters that stand for stray bytes. It arrives with the byte 0xFF instead.

Right: a name arrives intact, or is skipped and listed. CONTROL=1: it holds U+10FF00, which stands for nothing.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story-\U0010ff00.txt" if CONTROL else "story-\U0010ffff.txt", b"a story\n")
        is_skipped = ana.attempt("sync")[1][-1]["skipped"]
        ben.do("sync")
        rig.expect(is_skipped or ben.tree() == ana.tree(), f"Ben has {list(ben.tree())!a}")
        return "the name is not changed"
