"""Ben revokes his laptop while Ana, the only admin, is off. She then runs `share`, with no `cranny run`.

It waits until its time is over, and says that an admin's device must come online. `restore` and `signpost` do the same.

Right: every command works with or without `run`, so this one changes the keys.
CONTROL=1 has `cranny run` going on Ana's device.
"""

import rig
from folders import found, join, put, settle
from rig import CONTROL
from spaces import let_in
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, laptop = join(world, ana, "ben"), world.device("laptop")
        let_in(ben, laptop, "folder", "--mine", admin=ana)
        put(ana, "story.txt", b"the story")
        settle(ana, ben)
        ben.do("revoke", "laptop", "--since", "now", "--until", "cut-off")
        if CONTROL:
            ana.start()
            rig.wait_until(lambda: (ana.home / "socket").exists(), 30, "setting up: `run` does not start")
        status, _, text = ana.attempt("share", ana.folder / "story.txt", timeout=60)
        rig.expect(status == 0, f"on the admin's device, `share` exits {status}: {text[-200:]}")
        return "it is shared"
