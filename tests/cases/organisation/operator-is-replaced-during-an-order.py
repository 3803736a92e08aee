"""While the admin is off, the operator orders Dan out, and then his thief orders Eve out. The kit recovers the
office on a new device, which revokes the old one and replaces the key.

Right: the admin heeds neither order of the old key. The new operator's order for Dan gets to `done`.
"""

import rig
from organisations import Organisation, admit, is_out


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan", "eve")
        ana, dan, eve = org.device("ana", "desk"), org.device("dan", "laptop"), org.device("eve", "laptop")
        org.space(ana, "news")
        ana.start()
        dans, eves = admit(ana, dan, "news"), admit(ana, eve, "news")
        ana.stop()
        for person in ("dan", "eve"):
            org.leave_order("--person", person)

        stolen, new = org.operator, world.device("successor")
        new.do("recover", new.folder, "--kit-file", org.kit)
        new.do("revoke", "operator", "--since", "1h")
        rekeyed = new.do("org", "rekey", "--kit-file", org.kit)[0]
        rig.expect(rekeyed == {"generation": 2, "devices": 3}, f"`org rekey` says {rekeyed}")
        rig.expect(stolen.attempt("fleet")[0] == rig.REVOKED, "the stolen operator's `fleet` does not exit 77")

        ana.do("sync")
        rig.expect(not is_out(dan, dans) and not is_out(eve, eves), "the admin heeded an order of the old key")
        org.operator = new
        ana.start()
        status, each, summary = org.revoke("--person", "dan")
        rig.expect((status, summary["state"], len(each)) == (0, "done", 1), f"the new order exits {status} with {each}")
        rig.expect(is_out(dan, dans) and not is_out(eve, eves), "Dan is still in, or Eve is out")
        return "the old key's orders lapsed"
