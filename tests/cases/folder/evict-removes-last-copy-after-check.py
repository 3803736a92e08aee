"""After `cranny check` has found that no store holds a file, `status` says SAFE and `evict` destroys it.

The store loses the blob of `interview.wav`. Ana's `check` exits 1: "no store has a good copy", so her
folder has the only one. `status` on the same device then says "SAFE. All your work is saved", and
`evict` removes the file and exits 0. It cannot be fetched, restored or repaired again.
Right: `status` does not say SAFE of it, and `evict` keeps it or stores it again first.
CONTROL=1 leaves the store whole.
"""

import os

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana, data = world.found("ana"), os.urandom(300_000)
        file = ana.folder / "interview.wav"
        ana.write(file.name, data)
        ana.do("sync")
        if not CONTROL:
            for name, value in world.store.objects().items():
                if len(value) > 200_000:
                    world.store.answer("direct", "DELETE", name, {"Authorization": f"Bearer {rig.TOKEN}"}, b"")

        checked, lines = ana.attempt("check", ana.folder)
        state = ana.field("state", "status")
        evicted, _ = ana.attempt("evict", file)
        fetched, _ = ana.attempt("get", file)
        is_here = ana.tree().get(file.name) == data
        figure = (
            f"`check` exits {checked} with damaged {lines[0]['damaged']}; `status` is {state}; "
            f"`evict` exits {evicted}; `get` exits {fetched}; the file is here: {is_here}"
        )
        rig.expect(is_here, figure)
        return figure


rig.bar(check)
