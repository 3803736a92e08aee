"""A file whose name the disk refuses never arrives, and nothing says which file or why.

exFAT has no `?` or `:` in names, and answers "no such file". Cranny takes that for a change made meanwhile.

Right: `status` gives each skipped file with its reason, and `sync` exits 75.
CONTROL=1: the name is one that the disk takes.
"""

import json

import rig
from drives import join_on, mounted
from rig import CONTROL

NAME = "who paid.txt" if CONTROL else "who paid?.txt"
BELOW = "desk/9 30/notes.txt" if CONTROL else "desk/9:30/notes.txt"


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        ana.write(NAME, b"a story\n")
        ana.write(BELOW, b"a meeting\n")
        ana.do("sync")
        status, said = ben.attempt("sync", "--timeout", "20s")
        told = json.dumps(said) + ben.stderr
        _, lines = ben.attempt("status")
        is_listed = all(name in json.dumps([lines[0]["skipped"], lines[0]["waiting"]]) for name in (NAME, BELOW))
        figure = f"`sync` exits {status}, naming it: {NAME in told}; `status` says {lines[0]['state']}, listing it: {is_listed}"
        rig.expect(ben.tree() == ana.tree() or is_listed and status != 0, f"the file is missing; {figure}")
        return figure
