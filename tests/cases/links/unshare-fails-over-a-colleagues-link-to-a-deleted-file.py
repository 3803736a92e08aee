"""An editor deletes a file that he had shared, so that its link shows nothing, and within the hour writes an unrelated one.
A reporter shares the new file, and then runs `unshare` on it.

Right: `unshare` exits 0, since no link shows that file. CONTROL=1 keeps the editor's first file.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        desk = rig.found("desk")
        laptop = rig.join(desk, "laptop")
        desk.write("rota.txt", b"who works when")
        desk.do("share", desk.folder / "rota.txt")
        if not CONTROL:
            (desk.folder / "rota.txt").unlink()
        desk.do("sync")
        desk.write("story.txt", b"the mayor knew")
        rig.settle(desk, laptop)
        laptop.do("share", laptop.folder / "story.txt")
        status, _ = laptop.attempt("unshare", laptop.folder / "story.txt")
        expect(status == 0, f"`unshare` exits {status}: {laptop.stderr[:120]!r}")
        return "`unshare` is done"
