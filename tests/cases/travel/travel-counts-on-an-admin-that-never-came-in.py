"""An admin lets a second admin in, whose device stays off until its invite has expired, and so can never enter. The first then leaves.

Right: neither `travel` nor `role` leaves the space to that entry. CONTROL=1 has it collect its answer in time.
"""

import time

import rig
from rig import CONTROL, Rig

VALID_FOR = 45


@rig.bar
def check() -> str:
    with Rig() as site:
        ana, ben = site.found("ana"), site.device("ben")
        invite = ana.field("invite", "invite", ana.folder, "--admin", "--valid-for", f"{VALID_FOR}s")
        expired = time.time() + VALID_FOR + 2
        rig.expect(ben.attempt("join", invite, ben.folder, "--timeout", "8s")[0] == rig.NOT_FINISHED, "setting up: the join does not wait")
        ana.do("sync")
        rig.expect(len(ana.do("devices")) == 2, "setting up: the joiner is not let in")
        if CONTROL:
            ben.do("join", invite, ben.folder)
            ana.do("travel")
        else:
            time.sleep(max(0, expired - time.time()))
        has_entered = ben.attempt("sync")[0] == 0
        for words in (("travel",), ("role", str(ana.folder), "ana", "writer")):
            rig.expect(has_entered or ana.attempt(*words)[0] == 1, f"`{words[0]}` leaves only an admin that is told: {ben.stderr.strip()}")
        return "an admin that can open the space stays"
