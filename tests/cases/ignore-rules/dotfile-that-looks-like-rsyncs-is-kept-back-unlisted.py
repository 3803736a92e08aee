"""Ben ignores `.env`, and writes `.env.Docker` and `.env.SAMPLE`, whose endings could be those of rsync's temporary files.

Right: each is saved, or listed as skipped. CONTROL=1 has no rule.
"""

import rig
from rig import CONTROL

NAMES = [".env.Docker", ".env.SAMPLE"]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        if not CONTROL:
            ben.write(".crannyignore", b".env\n")
        for name in NAMES:
            ben.write(name, name.encode())
        listed = [it["path"] for it in ben.do("sync")[-1]["skipped"]]
        ana.do("sync")
        missed = [name for name in NAMES if name not in listed and name not in ana.tree()]
        rig.expect(not missed, f"{missed} are neither saved nor listed")
        ben.write(".crannyignore", b".env\n" + b"".join(f"!{name}\n".encode() for name in NAMES))
        world.settle(ben, ana)
        rig.expect(sorted(ana.tree()) == NAMES, f"with a rule for each, Ana has {sorted(ana.tree())}")
        return "neither is left out in silence"
