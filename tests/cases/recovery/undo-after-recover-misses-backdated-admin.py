"""After `recover`, `undo` neither takes back nor names the edit of a stolen admin whose clock is set back.

The thief edits a file with the clock three hours back, and changes a colleague's role, which archives the
log. A device that comes later takes the archive's word for when the edit was first seen.

Right: the edit is undone or, "as after `recover`", is in doubt: `undo` names it and exits 1.
CONTROL=1: the thief changes no role.
"""

import subprocess
import time

import rig
from rig import CONTROL, Word


@rig.bar
def check() -> str:
    faketime = rig.need("faketime")
    with rig.Rig() as world:
        laptop = world.found("laptop")
        ben, spare = world.join(laptop, "ben"), world.device("spare")
        ben.write("story.txt", b"the true story")
        world.settle(ben, laptop)
        time.sleep(2)
        lost_at = int(time.time())

        def backdated(*args: Word) -> None:
            argv = [faketime, "--exclude-monotonic", "-f", "-3h", *laptop.argv(*args)]
            subprocess.run(argv, env=laptop.env, check=True, capture_output=True)

        laptop.write("story.txt", b"the thief's story")
        backdated("sync")
        if not CONTROL:
            backdated("role", laptop.folder, "ben", "read-only")
        kit = world.root / "kit.txt"
        kit.write_text(laptop.kit)
        spare.do("recover", spare.folder, "--kit-file", kit)
        spare.do("revoke", "laptop", "--since", "now")
        status, _ = spare.attempt("undo", "laptop", "--since", lost_at)
        figure = f"`undo` exits {status}, and leaves {spare.tree()}"
        rig.expect(status == 1 or spare.tree() == {"story.txt": b"the true story"}, figure)
        return figure
