"""Pia is in an attached space, and has never used her code. The operator orders her out.

Right: the command fails and says why, since nothing ties her to that space.
"""

import rig
from organisations import Organisation


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "pia")
        ana, pia = org.device("ana", "desk"), org.device("pia", "laptop", is_enrolled=False)
        org.space(ana, "news")
        ana.start()
        pia.do("join", ana.field("invite", "invite", ana.folder / "news"), pia.folder / "news")
        rig.wait_until(lambda: org.operator.field("unnamed", "fleet", "--spaces"), 120, "setting up: the operator does not hear of her")
        status, lines = org.operator.attempt("org", "revoke", "--person", "pia")
        rig.expect(status == 1 and "no order reaches" in org.operator.stderr, f"`org revoke` exits {status} with {lines}")
        return "the operator is told that no order reaches her"
