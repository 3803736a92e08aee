"""`travel --delete-unsynced` deletes documents that are nowhere else, if their space is still joining or is revoked.

docs/guide/devices.md: "It refuses if any work is unsaved", and giving such work up takes `--force --delete-unsynced`.
The flag alone is for what never syncs, such as swap files. But a space that is not in use is not checked at all.
Here the user has joined on a folder of their own notes, and the inviter has not answered yet.
Exits 0 if the notes are still on the disk or in the space. CONTROL=1: the device has been let in.
"""

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop, laptop = world.found("desktop"), world.device("laptop")
        laptop.write("interviews/source.odt", b"the only copy")
        laptop.attempt("join", desktop.field("invite", "invite", desktop.folder), laptop.folder, "--timeout", "2s")
        if CONTROL:
            desktop.do("sync")
            laptop.do("ls", laptop.folder)
        status, _ = laptop.attempt("travel", "--delete-unsynced")
        desktop.do("sync")
        here = laptop.folder.exists() and b"the only copy" in laptop.tree().values()
        there = b"the only copy" in desktop.tree().values()
        figure = f"travel exits {status}; the document is on the laptop: {here}; in the space: {there}"
        rig.expect(here or there, figure)
        return figure


rig.bar(check)
