"""A shared letter is deleted, and the next one is written from the same form before a sync. The link shows that one.

Right: a link "yields only that file's saved content", and says so if the file is deleted.
CONTROL=1 syncs between the deletion and the next letter.
"""

import rig
from offices import prose
from rig import CONTROL

SECRET = b"90,000"


def letter(name: bytes, pay: bytes) -> bytes:
    return b"Dear " + name + b",\n" + prose("form", 150).encode() + b"\nWe offer you " + pay + b".\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("offers/alice.txt", letter(b"Alice", b"50,000"))
        ana.write("offers/notes.txt", b"notes\n")
        ana.do("sync")
        link = ana.field("link", "share", ana.folder / "offers/alice.txt")
        (ana.folder / "offers/alice.txt").unlink()
        if CONTROL:
            world.settle(ana)
        ana.write("offers/bob.txt", letter(b"Bob", SECRET))
        world.settle(ana)
        outsider, opened = world.device("outsider", init=False), world.root / "opened"
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status != 0 or SECRET not in opened.read_bytes(), "the link to alice.txt gives bob.txt")
        return f"`open` exits {status}, and does not give the other letter"
