"""Neither brake counts the logs of databases.

Each of 25 databases has a saved row in its log. On Ben's device all those logs are deleted at once, or, in a second
space, turned into noise. The main files stay as they were, so no program has folded the rows into them.

Right: over 20 files that are deleted or turned into noise are held, so Ana's databases keep their rows.
CONTROL=1 does the same to the main files too.
"""

import os

from databases import commit, words
from rig import CONTROL, Rig, bar, expect

NAMES = [f"leads-{number}.db" for number in range(25)]


def damaged(is_deleted: bool) -> int:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        for name in NAMES:
            commit(ana, name, "saved", closes=False)
        rig.settle(ana, ben)
        for file in list(ben.folder.glob("leads-*" if CONTROL else "leads-*-wal")):
            if is_deleted:
                file.unlink()
            else:
                file.write_bytes(os.urandom(file.stat().st_size))
        rig.settle(ben, ana)
        return sum(words(ana, name) != ["saved"] for name in NAMES)


@bar
def check() -> str:
    deleted, noise = damaged(is_deleted=True), damaged(is_deleted=False)
    figure = f"of ana's {len(NAMES)} databases, {deleted} lost their rows to the deletions and {noise} to the noise"
    expect(deleted + noise == 0, figure)
    return figure
