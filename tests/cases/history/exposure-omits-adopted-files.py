"""`exposure` says that a laptop could hold nothing, while it holds documents and keeps them in step.

The laptop joined with `--names-only` on a folder that had copies of them, as after `forget` or from a drive.

Right: `exposure` names "the files that it could have held".
CONTROL=1: it joins on an empty folder, and gets the file.
"""

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("sources.txt", b"the source's name")
        ana.do("sync")
        laptop = world.device("laptop")
        if not CONTROL:
            laptop.write("sources.txt", b"the source's name")
        ana.start()
        laptop.do("join", ana.field("invite", "invite", ana.folder), laptop.folder, "--names-only")
        if CONTROL:
            laptop.do("get", laptop.folder / "sources.txt")
        ana.stop()
        world.settle(laptop, ana)
        rig.expect(list(laptop.tree()) == ["sources.txt"], "set-up: the laptop lacks the file")
        ana.do("revoke", "laptop", "--since", "now")
        named = ana.field("could_hold", "exposure", "laptop", "--since", "now", "--list")
        rig.expect(named == ["sources.txt"], f"`exposure` names {named}")
        return "it names the file"
