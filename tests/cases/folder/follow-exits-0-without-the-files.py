"""`cranny follow` exits 0 and says that a folder "is now kept on this device" when it fetched nothing.

The store has lost the content of the only file in `desk`. `get` and `sync` exit 1 for that. `follow`,
which "follows a folder from now on, and fetches it", exits 0 with no warning.
Right: exit status 0 only if the work is finished.
CONTROL=1 leaves the store whole.
"""

import os

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben", "--names-only")
        ana.write("desk/interview.wav", os.urandom(300_000))
        world.settle(ana, ben)
        for name, value in world.store.objects().items():
            if len(value) > 200_000 and not CONTROL:
                world.store.answer("direct", "DELETE", name, {"Authorization": f"Bearer {rig.TOKEN}"}, b"")
        status, _ = ben.attempt("follow", ben.folder / "desk")
        figure = f"`follow` exits {status} and warns {ben.stderr!r}; ben has {sorted(ben.tree())}"
        rig.expect(status != 0 or ben.tree() == ana.tree(), figure)
        return figure


rig.bar(check)
