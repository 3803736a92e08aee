"""Ana keeps `drafts/` back for a while, and then takes that line out of her rules. Her whole folder stops: nothing is saved or fetched.

Right: all else syncs on (FO5), and the drafts follow at the latest when she saves the rules again. CONTROL=1 leaves a comment in the line's place.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for rules in b"build/\n", b"build/\ndrafts/\n":
            ana.write(".crannyignore", rules)
            ana.do("sync")
        ana.write("drafts/story.txt", b"a story")
        ana.write("build/litter", b"litter")
        ana.start()
        ben.start()
        ana.do("sync")
        lifted = b"build/\n# drafts/\n" if CONTROL else b"build/\n"
        ana.write(".crannyignore", lifted)
        status = ana.attempt("sync")[0]
        ana.write("ana.txt", b"from Ana")
        ben.write("ben.txt", b"from Ben")
        rig.wait_until(lambda: "ben.txt" in ana.tree() and "ana.txt" in ben.tree(), 30, "the notes arrive")
        if status:
            ana.write(".crannyignore", lifted)
        rig.wait_until(lambda: "drafts/story.txt" in ben.tree(), 30, "the story arrives")
        rig.expect("build/litter" not in ben.tree(), "an ignored file was sent")
        return "the folder syncs on"
