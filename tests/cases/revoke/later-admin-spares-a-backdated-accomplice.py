"""The thief of the only admin sets its clock back, lets an accomplice in, and changes a role, which archives that date. The owner
recovers with the kit, and revokes the laptop with the true `--since`. Only the thief's word says that the accomplice is older.

Right: no `done` until the user has looked over the devices that stay. Revoking the accomplice and `devices --checked` end that.
CONTROL=1: the user says `--since now`, which keeps every device and asks nothing.
"""

import subprocess
import time

import rig
from rig import CONTROL, expect


@rig.bar
def check() -> str:
    faketime = rig.need("faketime")
    with rig.Rig() as world:
        laptop = world.found("laptop")
        ben, spare = world.join(laptop, "ben"), world.device("spare")
        world.settle(ben, laptop)
        time.sleep(2)
        since = "now" if CONTROL else int(time.time())

        # The wrapper would not pass a signal on to `run`.
        library = subprocess.check_output([faketime, "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        laptop.env = {**laptop.env, "LD_PRELOAD": library, "FAKETIME": "-5m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        world.join(laptop, "mole")
        laptop.do("role", laptop.folder, "mole", "read-only")
        kit = world.root / "kit.txt"
        kit.write_text(laptop.kit)
        spare.do("recover", spare.folder, "--kit-file", kit)

        def revoke() -> tuple[int, list[object]]:
            status, lines = spare.attempt("revoke", "laptop", "--since", since)
            return status, [line.get("state") for line in lines]

        status, said = revoke()
        figure = f"`revoke` exits {status}, and says {said}"
        if not CONTROL:
            expect(status == 75 and "done" not in said, figure)
            shown = str(spare.do("status"))
            expect(shown.count("undated") == 2, f"`status` does not name Ben and the accomplice: {shown}")
            spare.do("revoke", "mole", "--since", "now")
            expect(revoke()[0] == 75, "nobody has said that Ben belongs")
            spare.do("devices", "--checked")
            status, said = revoke()
        expect(status == 0 and "done" in said, f"in the end `revoke` exits {status}, and says {said}")
        return figure
