"""Oscar, a second operator, leaves. He is in the office, in an attached space, and in one that is attached to another organisation.
The first operator orders him out.

Right: the summary counts that other space among those that it leaves out, and the command fails until he is out of the office.
CONTROL=1 keeps him out of the office, and leaves the other space unattached.
"""

import rig
from organisations import Organisation, admit


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "oscar")
        ana, oscar, bo = org.device("ana", "desk"), org.device("oscar", "laptop"), world.device("bo")
        org.space(ana, "news")
        ana.start()
        admit(ana, oscar, "news")
        bo.do("create", bo.folder / "club", *org.store)
        if not rig.CONTROL:
            other = world.device("other-operator")
            other.do("org", "create", other.folder, *org.store)
            bo.do("org", "join", other.field("code", "org", "add", "bo"))
            bo.do("org", "attach", bo.folder / "club")
            org.operator.start()
            oscar.do("join", org.operator.field("invite", "invite", org.operator.folder, "--admin"), oscar.folder / "office")
        bo.start()
        admit(bo, oscar, "club")
        oscar.do("sync")

        status, _, summary = org.revoke("--person", "oscar")
        rig.expect(
            (summary["state"], summary["outside"]) == ("done", 1), f"he is in one space that is left out, and the summary is {summary}"
        )
        if not rig.CONTROL:
            rig.expect(status == 1 and "office" in org.operator.stderr, f"he is still an operator, and the order exits {status}")
            org.operator.do("revoke", "oscar/laptop", "--since", "now")
            status = org.revoke("--person", "oscar")[0]
        rig.expect(status == 0, f"he is no operator, and the order exits {status}")
        return f"the summary is {summary}"
