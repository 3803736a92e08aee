"""The only store goes back to a backup from before a laptop joined, so the laptop has the last copy of its story and is shut out.
It joins again on its folder, as advised, and waits to be let in. `travel --delete-unsynced`, with neither `--offline` nor `--force`,
takes the story for saved by the former entry's record, asks no store, deletes it and exits 0.

Right: it removes no file whose stored copy it has not verified. CONTROL=1 lets the join finish first.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(1) as world:
        store = world.stores[0]
        ana = found(world, "ana", world.stores)
        backup = store.disk()
        laptop = join(world, ana, "laptop")
        put(laptop, "story.txt", b"a week's work")
        laptop.do("sync")
        store.heal(backup)
        ana.do("store", "restored", ana.folder, store.url)
        assert laptop.attempt("sync", timeout=10)[0]
        code = ana.do("invite", ana.folder)[0]["invite"]
        assert laptop.attempt("join", code, laptop.folder, timeout=3)[0] == rig.NOT_FINISHED
        if CONTROL:
            settle(ana, laptop)
        status, lines, text = laptop.attempt("travel", "--delete-unsynced")
        ana.do("sync")
        rig.expect("story.txt" in tree(ana) | tree(laptop), f"`travel` exits {status}, and the story is nowhere: {lines} {text!r}")
        return f"`travel` exits {status}, and the story is kept"
