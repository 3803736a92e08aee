"""`travel --force` removes the only copy of the space's file list and keys, and exits 0.

A space's only device leaves, as the hint allows "if you have the kit". One object has gone bad on its only store: a
page of the archive, or the commit. `check` sees that, and the device's database still holds all that it said. But
`travel` verifies only the files' content and its own open log, and then destroys the files and the database. The kit
restores nothing. Exits 0 if, for each such object, `travel` refuses or the kit brings the file back.
CONTROL=1 spoils nothing.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL, present
from world import World


def check() -> str:
    with World(1) as world:
        store = world.stores[0]
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", b"the only copy")
        ana.do("sync")
        join(world, ana, "ben")
        began = world.now()
        ana.do("revoke", "ben", "--since", "now")
        ana.do("sync")
        disk, start, lost = store.disk(), ana.backup("start"), []
        recent = [name for name, it in disk.items() if present(it.put_at) > began and it.size > 4000]
        for number, name in enumerate(recent[:1] if CONTROL else recent):
            ana.restore(start)
            spoiled = disk[name].spoiled()
            store.heal(disk if CONTROL else disk | {name: spoiled})
            if not CONTROL and ana.attempt("check", ana.folder)[0] == 0:
                continue
            if ana.attempt("travel", "--force")[0] != 0:
                continue
            new = world.device(f"new{number}")
            (new.root / "kit").write_text(world.kit)
            status, _, text = new.attempt("recover", "--kit-file", new.root / "kit", new.folder, timeout=30)
            if tree(new) != {"story.txt": b"the only copy"}:
                lost.append(f"recover exits {status}: {text[:70]}")
        rig.expect(not lost, f"travel exits 0, and then {lost}")
        return "nothing was lost"


rig.bar(check)
