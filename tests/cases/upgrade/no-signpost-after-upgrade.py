"""The first change of a credential or home store after an upgrade prints no signpost, and the kit stops working.

A space of format 1 is upgraded by `cranny run`. Its admin then replaces the store's credential and cancels the old
one. The command prints no signpost, and `status` never says that one is due: the device first notes what the kit
knows only after the change. The same happens on a running device that has just been made an admin.
Exits 0 if the kit, with every signpost that was printed or asked for, restores the space.
CONTROL=1 makes the space with the present program.
"""

import time

import rig
from faults import check_tokens
from folders import put, tree, use_program
from rig import CONTROL
from world import Device, World


def check() -> str:
    with World(1) as world:
        tokens = check_tokens(world)["s0"]
        ana = Device(world, "ana")
        use_program(ana, rig.program("cranny") if CONTROL else rig.release(1))
        ana.do("init", "ana")
        made = ana.do("create", ana.folder, "--store", world.stores[0].url, "--staleness", "0s")
        kit = [line["recovery_kit"] for line in made if "recovery_kit" in line]
        put(ana, "story.txt", b"the only copy")
        ana.do("sync")
        use_program(ana, rig.program("cranny"))
        ana.start()
        time.sleep(20)
        tokens.add("second-token")
        ana.env["CRANNY_STORE_TOKEN"] = "second-token"
        said = ana.do("store", "credential", ana.folder, world.stores[0].url)
        signposts = [line["signpost"] for line in said if "signpost" in line]
        tokens.remove(rig.TOKEN)
        if "signpost" in str(ana.do("sync") + ana.do("status")).lower():
            signposts.append(ana.do("signpost", ana.folder)[0]["signpost"])
        ana.kill()  # the only device is lost here
        new = world.device("new")
        (new.root / "kit").write_text("\n".join(kit + signposts))
        status, _, text = new.attempt("recover", "--kit-file", new.root / "kit", new.folder, timeout=25)
        figure = f"signposts given: {len(signposts)}; recover exits {status}: {text}"
        rig.expect(status == 0 and tree(new) == {"story.txt": b"the only copy"}, figure)
        return figure


rig.bar(check)
