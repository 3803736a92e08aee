"""A shared letter is deleted, and another from the same form syncs beside it. `unshare` of the first says that there is no such file.

Right: `unshare` of the path that was shared ends the link, also if a third file has that path by now, or if the file was renamed.
CONTROL=1 only deletes the letters.
"""

import rig
from offices import prose


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, outsider = world.found("ana"), world.device("outsider", init=False)
        for way in ("lookalike", "reused", "renamed"):
            form, shared = prose(way, 150).encode(), ana.folder / way / "alice.txt"
            ana.write(f"{way}/alice.txt", b"Dear Alice,\n" + form)
            ana.write(f"{way}/notes.txt", b"notes\n")
            link = ana.field("link", "share", shared)
            if rig.CONTROL:
                shared.unlink()
            elif way == "renamed":
                shared.rename(shared.with_name("sent.txt"))
            else:
                shared.unlink()
                ana.write(f"{way}/bob.txt", b"Dear Bob,\n" + form)
            world.settle(ana)
            if way == "reused":
                shared.write_bytes(b"something else\n")
                world.settle(ana)
            ana.do("unshare", shared)
            status, _ = outsider.attempt("open", link, world.root / way)
            rig.expect(status and not ana.attempt("status")[1][0]["links"], f"{way}: the link has not ended")
        return "each link has ended"
