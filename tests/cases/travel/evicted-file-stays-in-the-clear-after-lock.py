"""`evict` and then `lock` both exit 0, and the evicted file's plain text stays in the folder's `.cranny` for good.

Before a checkpoint Ben evicts a sensitive file beside a running `cranny run`, and locks (closing the lid does the same).
`evict` only moves the file into `.cranny/staging`, for a timer to delete five seconds later. The lock ends that timer.
The laptop is taken and revoked, and its disk has the document, which is in no folder that Ben could see.

Right: once `evict` and `lock` have exited 0, the file's bytes are nowhere in the folder (RV2; docs/guide/folders.md: `.cranny` holds
files replaced "in the last five seconds"). HOW=stop stops `run` with SIGTERM, as a shutdown does, in place of the lock.
CONTROL=1 waits ten seconds between the two.
"""

import os
import time

from rig import CONTROL, Rig, bar, expect, wait_until

TEXT = b"the informant is the deputy minister"


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ana.write("sources/informant.txt", TEXT)
        ana.do("sync")
        ben = rig.join(ana, "ben")
        ben.start()
        wait_until(lambda: ben.tree() == ana.tree(), 60, "set-up: the file arrives")
        time.sleep(2)
        ben.do("evict", ben.folder / "sources")
        expect(not ben.tree(), "set-up: the file was to be evicted")
        time.sleep(10 if CONTROL else 1)
        if os.environ.get("HOW") == "stop":
            ben.stop()
        else:
            ben.do("lock")
        ana.do("revoke", "ben")
        time.sleep(15)
        left = [str(it.relative_to(ben.folder)) for it in ben.folder.rglob("*") if it.is_file() and TEXT in it.read_bytes()]
        expect(not left, f"after `evict` and `done`, the taken disk has the evicted text in {left}")
        return "the evicted text is gone from the folder"
