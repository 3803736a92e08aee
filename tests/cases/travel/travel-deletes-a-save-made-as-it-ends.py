"""`travel --delete-unsynced`, with no `--force`, has removed the files and waits for a store to destroy the device's keys.
An editor that is still open saves the draft. `travel` deletes that, names nothing, and exits 0.

Right: work from after the check stays and is listed, as on a second run, where it needs `--force`.
CONTROL=1 saves the draft just before the command.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World

EDIT = b"the first draft, and an hour's work"


@rig.bar
def check() -> str:
    with World(1) as world:
        desk = found(world, "desk", world.stores)
        put(desk, "draft.txt", b"the first draft")
        laptop = join(world, desk, "laptop")
        settle(desk, laptop)
        saves: list[float] = []

        def save_meanwhile(who: str, method: str, name: str, body: bytes) -> int:
            if (who, method) == ("laptop", "DELETE") and not saves and not (laptop.folder / "draft.txt").exists():
                saves.append(world.now())
                put(laptop, "draft.txt", EDIT)
            return 0

        if CONTROL:
            put(laptop, "draft.txt", EDIT)
        else:
            world.stores[0].retry_after = save_meanwhile
        status, lines, text = laptop.attempt("travel", "--delete-unsynced")
        assert CONTROL or saves, "the draft was never saved"
        desk.do("sync")
        kept = [*tree(desk).values(), *tree(laptop).values()]
        rig.expect(EDIT in kept, f"`travel` exits {status}, and the edit is nowhere: {lines} {text!r}")
        return "the edit is kept"
