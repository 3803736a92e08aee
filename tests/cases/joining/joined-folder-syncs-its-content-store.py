"""`join` takes a folder that holds one of the space's stores, if that is no home store and so not in the invite.

Right: `join` refuses, and none of the store's objects becomes a document. CONTROL=1: the folder is beside the store.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        stores = [world.root / name / "store" for name in ("a", "b", "c", "drive")]
        for store in stores:
            store.mkdir(parents=True)
        ana, ben = world.device("ana"), world.device("ben")
        ana.do("create", ana.folder, *(word for store in stores[:3] for word in ("--store", store.as_uri())), "--staleness", "0s")
        ana.do("store", "add", ana.folder, stores[3].as_uri(), "--staleness", "0s")
        invite = ana.field("invite", "invite", ana.folder)
        ben.folder = world.root / ("drive/newsroom" if CONTROL else "drive")
        ana.start()
        status, _ = ben.attempt("join", invite, ben.folder)
        said = ben.stderr
        ana.stop()
        for device in (ben, ana):
            device.attempt("sync", "--timeout", "15s")
        figure = f"`join` exits {status}; ana gets {len(ana.tree())} of the store's objects as documents"
        rig.expect(not ana.tree() and (status == 0 if CONTROL else "inside the folder" in said), figure)
        return figure
