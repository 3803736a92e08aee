"""As `touched-queued-file-is-saved-without-content`, but a line is added to a file of several chunks.

Right: it is called saved only once Ana can fetch it. CONTROL=1: nobody adds to it.
"""

from pathlib import Path

import rig
from stranded import change_queued_file


def append(path: Path) -> Path:
    with path.open("ab") as file:
        file.write(b"one more line\n")
    return path


@rig.bar
def check() -> str:
    return change_queued_file(append, tail=b"a line of the log\n" * 300_000)
