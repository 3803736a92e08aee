"""`undo` brings back a version that a colleague had replaced, as a conflict with the colleague's own.

Ben edits one line of a story, and the stolen laptop another. The laptop merges the two, as any author does.
`undo` then restores both Ben's version and the one before it. Half of the time the older one takes the
file's name, so Ben's edit is gone from it. Exits 0 if the story is just as Ben left it.
CONTROL=1: the laptop had fetched Ben's edit before its own.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop, ben = world.join(desktop, "laptop"), world.join(desktop, "ben")
        base = b"".join(b"line %d\n" % number for number in range(9))
        desktop.write("story.txt", base)
        world.settle(desktop, laptop, ben)
        time.sleep(2)
        since = str(int(time.time()))
        bens = base.replace(b"line 0", b"ben's correction")
        ben.write("story.txt", bens)
        ben.do("sync")
        if CONTROL:
            laptop.do("sync")
        laptop.write("story.txt", laptop.tree()["story.txt"].replace(b"line 8", b"the thief's line"))
        world.settle(laptop)
        desktop.do("revoke", "laptop", "--since", since)
        status, said = desktop.attempt("undo", "laptop", "--since", since)
        world.settle(ben, desktop)
        names = {base: "the version before ben's", bens: "ben's version"}
        figure = f"undo exits {status}; ben has { {path: names.get(data, 'another') for path, data in ben.tree().items()} }"
        rig.expect(ben.tree() == {"story.txt": bens}, figure)
        return figure


rig.bar(check)
