"""`status` says SAFE, with nothing queued, although a file has an edit that no store has.

Ana keeps a shared draft to herself for a while with an ignore rule, edits it, and takes the rule out.
`cranny run` is not running. `status` counts her edit as somebody else's file that is "on its way".
Right: one change is queued, and the state is not SAFE.
CONTROL=1 ignores another file instead.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("draft.txt", b"one\n")
        world.settle(ana, ben)
        ana.write(".crannyignore", b"other.txt\n" if CONTROL else b"draft.txt\n")
        time.sleep(1)
        ana.do("sync")
        ana.write("draft.txt", b"one\ntwo, which is nowhere else\n")
        ana.write(".crannyignore", b"*.bak\n")
        time.sleep(2)
        line = ana.attempt("status")[1][0]
        said = ana.in_terminal("status", answer="")[2].splitlines()[0].partition(": ")[2]
        ben.do("sync")
        unsaved = ben.tree() != ana.tree()
        # This shows that the rule is lifted, and that the edit is a change to be saved.
        world.settle(ana, ben)
        assert unsaved and ben.tree() == ana.tree()
        figure = f"with the edit unsaved, `status` has {line['queued']} queued and {len(line['skipped'])} skipped, and says {said!r}"
        rig.expect(line["queued"] or line["skipped"] or line["waiting"], figure)
        return figure


rig.bar(check)
