"""Ana takes a paragraph out of a story while Ben moves it further up.

The merge takes his move for the same deletion and an insertion, so the paragraph is back, with no conflict.
Right: both changed that line, so both versions are kept, or the paragraph is gone.
CONTROL=1 has Ben change a word in it instead.
"""

import rig

LEAD, SOURCE = b"The contract was rigged.\n\n", b"So says the deputy mayor.\n\n"
BODY, END = b"It was signed in May.\n\nNobody else bid.\n\nWork has begun.\n\n", b"The council has no comment.\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.md", LEAD + BODY + SOURCE + END)
        world.settle(ana, ben)
        ana.write("story.md", LEAD + BODY + END)
        ben.write("story.md", LEAD + BODY + SOURCE.replace(b"says", b"said") + END if rig.CONTROL else LEAD + SOURCE + BODY + END)
        world.settle(ana, ben)
        rig.expect(any(b"deputy mayor" not in text for text in ana.tree().values()), "Ana's edit is undone, and no conflict says so")
        return "Ana's edit is kept"
