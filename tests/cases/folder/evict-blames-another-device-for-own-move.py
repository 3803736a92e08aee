"""Ana moves a file out of a folder, writes a new one under its name, and evicts the folder. That fails: "another device has moved" it.

Right: `evict` does not put her own move down to another device.
CONTROL=1 leaves the new file out.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("desk/notes.txt", b"May's notes\n")
        ana.write("desk/story.txt", b"A story\n")
        ana.do("sync")
        (ana.folder / "desk/notes.txt").rename(ana.folder / "may.txt")
        if not rig.CONTROL:
            ana.write("desk/notes.txt", b"The notes for June\n")
        ana.attempt("evict", ana.folder / "desk")
        rig.expect("another device" not in ana.stderr, "`evict` blames another device, in a space of one")
        return "`evict` blames nobody"
