"""`recover` goes by an outdated signpost, although the latest stands last in the file.

A space moves to a new store twice. The founder does it the first time, and a second admin the next. Each signpost is
added to the kit's file, as the program says. `recover` takes the one with the highest number, but each admin numbers
its own changes, so the founder's older one wins. It leads to a store that is gone, and the hint asks for "the latest
signpost". Exits 0 if the kit restores the space. CONTROL=1 has the founder do both moves.
"""

import rig
from folders import found, join, put, tree
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores[:1])
        put(ana, "story.txt", b"the only copy")
        ben = join(world, ana, "ben", invite=["--admin"])
        codes = [world.kit]
        for admin, old, added in zip((ana, ana if CONTROL else ben), world.stores, world.stores[1:]):
            said = admin.do("sync") + admin.do("store", "add", admin.folder, added.url, "--staleness", "0s")
            said += admin.do("store", "remove", admin.folder, old.url)
            ana.do("sync")
            ben.do("sync")
            old.fail("reset")
            said += admin.do("store", "destroyed", admin.folder, old.url)
            codes += [line["signpost"] for line in said if "signpost" in line]
        new = world.device("new")
        (new.root / "kit").write_text("\n".join(codes))
        status, _, text = new.attempt("recover", "--kit-file", new.root / "kit", new.folder, timeout=30)
        figure = f"with {len(codes) - 1} signposts, recover exits {status}: {text}"
        if status != 0:
            (new.root / "kit").write_text(f"{codes[0]}\n{codes[-1]}")
            figure += f"\nwith the last alone, recover --check exits {new.attempt('recover', '--check', '--kit-file', new.root / 'kit')[0]}"
        rig.expect(status == 0 and tree(new) == {"story.txt": b"the only copy"}, figure)
        return figure


rig.bar(check)
