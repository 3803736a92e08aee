"""The recovery kit stops working when the three stores get new disks one at a time, each repaired in between.

Only one store is ever without its data. After each change of disk `check --repair` and `check` exit 0, and `status`
asks for no signpost. But neither the repair nor a running admin puts back the grant that the kit starts from, so after
the third disk `recover` finds "no trace of its space", although every document is whole on all three stores.
Exits 0 if the kit, with every signpost that the program printed or asked for, restores the space.
CONTROL=1 replaces no disk. RUN=1 keeps `cranny run` going on the admin, and changes the keys once beforehand.
"""

import os
import time

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana, signposts = found(world, "ana", world.stores), []
        put(ana, "story.txt", b"the only copy")
        ana.do("sync")
        if os.environ.get("RUN") == "1":
            ana.start()
            join(world, ana, "ben")
            ana.do("revoke", "ben", "--since", "now")
        for store in world.stores:
            if not CONTROL:
                store.heal({})
            time.sleep(45 if ana.running() else 0)
            said = ana.do("sync") + ana.do("check", "--repair", ana.folder) + ana.do("check", ana.folder) + ana.do("status")
            signposts += [line["signpost"] for line in said if "signpost" in line]
            if "signpost" in str(said[-1]).lower():
                signposts.append(ana.do("signpost", ana.folder)[0]["signpost"])
        ana.kill()  # the only device is lost here
        new = world.device("new")
        (new.root / "kit").write_text("\n".join([world.kit, *signposts]))
        status, _, text = new.attempt("recover", "--kit-file", new.root / "kit", new.folder)
        figure = f"signposts given: {len(signposts)}; recover exits {status} with {sorted(tree(new))}: {text}"
        rig.expect(status == 0 and tree(new) == {"story.txt": b"the only copy"}, figure)
        return figure


rig.bar(check)
