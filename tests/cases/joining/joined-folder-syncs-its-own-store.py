"""`join` takes a folder that holds the space's own store, which then uploads itself without end.

The store is a directory on a shared drive. Ben joins with that drive's top as his folder. `create` and
`store add` refuse a store inside the folder, but `join` does not. Every object becomes a document,
which makes more objects.

Right: `join` refuses, or the store is left out.
CONTROL=1: Ben's folder is beside the store.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        drive = world.root / "drive"
        store = drive / "store"
        store.mkdir(parents=True)
        ana, ben = world.device("ana"), world.device("ben")
        ana.do("create", ana.folder, "--store", store.as_uri(), "--staleness", "0s")
        ana.write("story.txt", b"a story\n")
        ana.do("sync")
        invite = ana.field("invite", "invite", ana.folder)
        ben.folder = drive / "newsroom" if CONTROL else drive
        ana.start()
        status, _ = ben.attempt("join", invite, ben.folder)
        ana.stop()
        sizes = []
        for _ in range(3):
            ben.attempt("sync", "--timeout", "15s")
            sizes.append(sum(file.stat().st_size for file in store.rglob("*")))
        ana.attempt("sync", "--timeout", "20s")
        strays = [path for path in ana.tree() if path.startswith("store/")]
        figure = f"`join` exits {status}; ana gets {len(strays)} of the store's objects as documents; its size after each `sync`: {sizes}"
        rig.expect(not strays, figure)
        return figure
