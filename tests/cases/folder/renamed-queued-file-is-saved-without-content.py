"""As `touched-queued-file-is-saved-without-content`, but the file is renamed.

Right: it is called saved only once Ana can fetch it. CONTROL=1: nobody renames it.
"""

import rig
from stranded import change_queued_file


@rig.bar
def check() -> str:
    return change_queued_file(lambda path: path.rename(path.with_name("final")))
