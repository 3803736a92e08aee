"""After `recover`, neither `check --repair` nor `compact` can ever finish without `cranny run`.

The kit's change of keys leaves the earlier epoch open. These commands close only epochs that the device itself began,
and `sync` leaves them open. So with every store up, `compact` exits 75 for ever ("a change of keys is under way"), and
the repair of an emptied store puts no document back, blaming stores "that did not answer". A second admin is in the
same place after any change that the first has made with `sync`. Exits 0 if both commands finish.
CONTROL=1 runs them on the founder, with no recovery.
"""

import os

import rig
from folders import found, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        admin = found(world, "ana", world.stores)
        put(admin, "interview.bin", os.urandom(300_000))
        admin.do("sync")
        if not CONTROL:
            admin = world.device("new")
            (admin.root / "kit").write_text(world.kit)
            admin.do("recover", "--kit-file", admin.root / "kit", admin.folder)
        admin.do("sync")
        compacted, _, said = admin.attempt("compact", admin.folder, timeout=45)
        world.stores[0].heal({})
        for _ in range(2):
            admin.do("sync")
            repaired, _, text = admin.attempt("check", "--repair", admin.folder)
        has_copy = any(it.size > 200_000 for it in world.stores[0].disk().values())
        figure = (
            f"compact exits {compacted}: {said}\ncheck --repair exits {repaired}: {text[:70]}; the store has the file again: {has_copy}"
        )
        rig.expect(compacted == 0 and repaired == 0 and has_copy, figure)
        return figure


rig.bar(check)
