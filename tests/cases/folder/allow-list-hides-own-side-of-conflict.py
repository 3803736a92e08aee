"""With ignore rules that list what is to sync, a user's edit is replaced with no conflict copy and no word.

Ben's `.crannyignore` is `/*` and `!/notes.txt`. He and Ana edit that file at once, and hers wins the name.
His version is given a conflict name, which the rules leave out, so it is never placed: his text is just
replaced, `sync` exits 0, and `status` is in sync and lists no conflict.
Right: both sides of a clash on a file that syncs are kept in his folder, or `status` names the conflict.
CONTROL=1 has a rule that ignores only `build/`.
"""

import rig
from rig import CONTROL

BENS = b"ben's afternoon of work\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write(".crannyignore", b"build/\n" if CONTROL else b"/*\n!/notes.txt\n")
        ana.write("notes.txt", b"draft\n")
        world.settle(ana, ben)
        for text in (b"ana's first edit\n", b"ana's second edit\n"):
            ana.write("notes.txt", text)
            ana.do("sync")
        ben.write("notes.txt", BENS)
        exit_status, _ = ben.attempt("sync")
        (status,) = ben.do("status")
        figure = f"`sync` exits {exit_status}; ben has {ben.tree()}, is {status['state']}, with conflicts {status['conflicts']}"
        rig.expect(BENS in ben.tree().values() or status["conflicts"] or status["skipped"], figure)
        return figure


rig.bar(check)
