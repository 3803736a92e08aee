"""`deletions --undo` publishes the overwritten databases that it should discard.

On Ben's device 25 databases and their logs are turned into noise, and the brake holds them. He undoes that.

Right: "`--undo` discards the overwritten files", and none reaches Ana. Today each goes to her as `NAME.local-1.db`.
CONTROL=1: the databases were closed, and have no logs.
"""

import os

from databases import commit, words
from rig import CONTROL, NOT_FINISHED, Rig, bar, expect

NAMES = [f"leads-{number}.db" for number in range(25)]


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        for name in NAMES:
            commit(ana, name, "saved", closes=CONTROL)
        rig.settle(ana, ben)
        before = set(ana.tree())
        for file in list(ben.folder.glob("leads-*")):
            file.write_bytes(os.urandom(file.stat().st_size))
        expect(ben.attempt("sync")[0] == NOT_FINISHED, "setting up: the brake holds nothing")
        ben.do("deletions", "--undo", ben.folder)
        rig.settle(ben, ana)
        expect(all(words(ben, name) == ["saved"] for name in NAMES), "ben's databases are not back")
        strays = sorted(set(ana.tree()) - before)
        expect(not strays, f"ana got {len(strays)} files of noise, such as {strays[:2]}")
        return "the overwritten files were discarded"
