"""Dan has enrolled. Before the office has next read the reports, the operator adds a new colleague who is also called dan.

Right: that is refused without `--again`. Otherwise each passes for the other, and an order for one takes both.
CONTROL=1 runs `fleet` first.
"""

import rig
from organisations import Organisation


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "dan")
        org.device("dan", "laptop")
        if rig.CONTROL:
            org.operator.do("fleet")
        status = org.operator.attempt("org", "add", "dan")[0]
        rig.expect(status == 1 and "--again" in org.operator.stderr, f"a second `org add dan` exits {status}")
        org.operator.do("org", "add", "dan", "--again")
        rig.expect(org.revoke("--person", "dan")[0] == 0, "setting up: the order is not done")
        org.operator.do("org", "add", "dan")
        return "the name is taken until he has left"
