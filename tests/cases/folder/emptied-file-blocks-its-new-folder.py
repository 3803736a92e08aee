"""Ana empties a list, moves it into a new folder, and writes a note beside it. None of that is ever saved.

Right: with the stores up, plain changes are saved.
CONTROL=1 leaves a line in the list.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("todo.txt", b"call the mayor\nfile the story\n")
        world.settle(ana, ben)
        ana.write("todo.txt", b"rest\n" if rig.CONTROL else b"")
        ana.write("june/note.txt", b"new work\n")
        (ana.folder / "todo.txt").rename(ana.folder / "june/todo.txt")
        world.settle(ana, ben)
        rig.expect(ben.tree() == ana.tree(), f"Ben has only {sorted(ben.tree())}")
        ana.do("sync")
        return "the list and the note are saved"
