"""Everyone has enrolled, and Dan is ordered out while the admin of his space is off. As the command waits, he enters
Ben's space on a phone that he has not enrolled. Then the first admin comes back.

Right: no order reaches the phone, so `done` counts its space among those that it leaves out.
CONTROL=1 has the phone join before the order.
"""

import rig
from organisations import Organisation, admit


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "ben", "dan")
        ana, ben, laptop = org.device("ana", "desk"), org.device("ben", "desk"), org.device("dan", "laptop")
        phone = org.device("dan", "phone", is_enrolled=False)
        org.space(ana, "news")
        org.space(ben, "payroll")
        ana.start()
        ben.start()
        admit(ana, laptop, "news")
        ana.stop()
        laptop.do("sync")
        ana.do("sync")
        unnamed = [line["unnamed"] for line in org.operator.do("fleet", "--spaces")]
        rig.expect(unnamed == [0, 0], f"setting up: the spaces have {unnamed} members who have not enrolled")

        if rig.CONTROL:
            admit(ben, phone, "payroll")
        with org.waiting_order("--person", "dan") as finish:
            if not rig.CONTROL:
                admit(ben, phone, "payroll")
            ana.start()
            summary = finish()
        rig.expect(summary["unnamed"] == 1, f"the order says {summary}, and Dan's phone is in Ben's space")
        return "it is counted"
