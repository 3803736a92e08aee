"""A laptop's `join` still waits, so its backups hold an invite. `travel` says so and exits 1. Nothing is done about it, and a second `travel`
exits 0 with no word. The invite is as good as before: `backup-joins-by-its-invite-after-travel` shows how a backup gives it.

After a store with a trash, or a space that was left offline, each later `travel` exits 1 again.

Right: the second `travel` fails too, or the backup gets nothing (DV8). CONTROL=1 cancels the invite in between.
HOW=forget gives the join up with `forget`, which exits 0, so that no command fails at all.
"""

import os

from folders import found, put, tree
from rig import CONTROL, NOT_FINISHED, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, laptop = found(world, "ana", world.stores), world.device("laptop")
        put(ana, "sources.txt", b"the names")
        ana.do("sync")
        invite = ana.do("invite", ana.folder)[0]
        expect(laptop.attempt("join", invite["invite"], laptop.folder, timeout=5)[0] == NOT_FINISHED, "setting up: the join waits")
        backup = laptop.backup("nightly")
        laptop.attempt(os.environ.get("HOW", "travel"), laptop.folder)
        if CONTROL:
            ana.do("invite", ana.folder, "--cancel", invite["id"])
        status = laptop.attempt("travel")[0]
        laptop.restore(backup)
        laptop.attempt("forget", laptop.folder, "--force")
        laptop.attempt("join", invite["invite"], laptop.folder, timeout=5)
        ana.attempt("sync", timeout=30)
        laptop.attempt("sync", timeout=10)
        figure = f"the second `travel` exits {status}, and the backup's invite fetches {list(tree(laptop))}"
        expect(status != 0 or not tree(laptop), figure)
        return figure
