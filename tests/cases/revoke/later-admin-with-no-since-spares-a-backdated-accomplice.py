"""The thief of the only admin sets its clock back by three weeks, lets an accomplice in, and changes a role, which archives that date.
The owner recovers with the kit, and runs a plain `revoke laptop`, which asks for `--since` only about devices of the last two weeks.

Right: no `done` while the accomplice reads on and the user was shown nothing. CONTROL=1: the clock goes back by five minutes.
"""

import subprocess

import rig
from rig import CONTROL, expect


@rig.bar
def check() -> str:
    faketime = rig.need("faketime")
    with rig.Rig() as world:
        laptop, spare = world.found("laptop"), world.device("spare")
        # The wrapper would not pass a signal on to `run`.
        library = subprocess.check_output([faketime, "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        back = "-5m" if CONTROL else "-21d"
        laptop.env = {**laptop.env, "LD_PRELOAD": library, "FAKETIME": back, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        mole = world.device("mole")
        mole.env = {**mole.env, "LD_PRELOAD": library, "FAKETIME": back, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        invite = laptop.field("invite", "invite", laptop.folder)
        laptop.start()
        mole.do("join", invite, mole.folder)
        laptop.stop()
        laptop.do("role", laptop.folder, "mole", "read-only")
        kit = world.root / "kit.txt"
        kit.write_text(laptop.kit)
        spare.do("recover", spare.folder, "--kit-file", kit)
        status, lines = spare.attempt("revoke", "laptop")
        said = [line.get("state") for line in lines]
        spare.write("plan.txt", b"from after the revocation")
        spare.attempt("sync")
        mole.attempt("sync")
        figure = f"`revoke` exits {status} and says {said}, and the accomplice has {sorted(mole.tree())}"
        expect("done" not in said or not mole.tree(), figure)
        return figure
