"""One person edits a file and another only renames it, and the result is a conflict copy of an old draft.

Nothing fails. Ana's editor saves some files that are not prose every two seconds. Meanwhile Ben moves each one
to a new name, once. The stores are stale for no longer than they declare.

Right: each file has Ana's last edit under Ben's name, and there is nothing else. Wrong: drafts that Ana
herself had replaced stay on every device as conflict copies. CONTROL=1 has Ben rename after Ana's last edit has
arrived. Exits 0 if no copy is left.
"""

import os
import time

import rig
from world import World, thread

STALE_S, FILES, SAVES = 2, 8, 10


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", STALE_S)
        ben = world.join(ana, "ben")
        last = {number: ana.write(f"{number}-draft.odt") for number in range(FILES)}
        rig.wait_until(lambda: ben.tree() == ana.tree(), 60, "the first versions")
        world.degrade(0.04, STALE_S, False)

        def edit(number: int) -> None:
            time.sleep(2 * number / FILES)
            for _ in range(SAVES):
                for name in (f"{number}-draft.odt", f"{number}-final.odt"):
                    if (ana.folder / name).exists():
                        with open(ana.folder / name, "r+b", buffering=0) as file:
                            last[number], data = world.content(600)
                            file.write(data)
                            file.truncate()
                        break
                time.sleep(2)

        editors = [thread(edit, number) for number in range(FILES)]
        if os.environ.get("CONTROL"):
            for editor in editors:
                editor.join()
            rig.wait_until(lambda: ben.tree() == ana.tree(), 60, "the last versions")
        time.sleep(4)
        for number in range(FILES):
            ben.move(f"{number}-draft.odt", f"{number}-final.odt")
            time.sleep(0.9)
        for editor in editors:
            editor.join()
        time.sleep(25)
        for device in (ana, ben, ana):
            device.attempt("sync")
        print("Ana's last edits:", last, "\nAna has:", ana.tree(), "\nBen has the same:", ben.tree() == ana.tree())
        rig.expect(ana.tree() == {f"{number}-final.odt": id for number, id in last.items()}, "an edit and a rename did not merge")
        return "each edit is under its new name"


rig.bar(check)
