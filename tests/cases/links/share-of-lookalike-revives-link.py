"""Alice's shared letter is deleted, and Bob's is written from the same form and shared. Alice's link then gives Bob's.

Right: sharing another file makes another link, which outlasts the `unshare` of the first.
CONTROL=1 syncs between the deletion and the next letter.
"""

import rig
from offices import prose


def letter(name: bytes, pay: bytes) -> bytes:
    return b"Dear " + name + b",\n" + prose("form", 150).encode() + b"\nWe offer you " + pay + b".\n"


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, opened = world.found("ana"), world.root / "opened"
        ana.write("offers/alice.txt", letter(b"Alice", b"50,000"))
        ana.write("offers/notes.txt", b"notes\n")
        ana.do("sync")
        link = ana.field("link", "share", ana.folder / "offers/alice.txt")
        (ana.folder / "offers/alice.txt").unlink()
        if rig.CONTROL:
            world.settle(ana)
        ana.write("offers/bob.txt", letter(b"Bob", b"90,000"))
        bobs = ana.field("link", "share", ana.folder / "offers/bob.txt")
        outsider = world.device("outsider", init=False)
        status, _ = outsider.attempt("open", link, opened)
        rig.expect(status or b"90,000" not in opened.read_bytes(), "Alice's link gives Bob's letter")
        ana.do("unshare", ana.folder / "offers/alice.txt")
        outsider.do("open", bobs, world.root / "bobs")
        rig.expect(b"90,000" in (world.root / "bobs").read_bytes(), "Bob's link does not give his letter")
        return "Alice's link does not give Bob's letter"
