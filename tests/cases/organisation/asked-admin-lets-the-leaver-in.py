"""Dan is in one of Ana's spaces and holds two unused invites to another. He is ordered out, and Ana's device heeds that. He uses one invite
on his phone, which is enrolled and in none of her spaces. The operator then runs a routine `org rekey` and repeats the order, and Dan uses the other.

Right: for 14 days Ana refuses him. CONTROL=1 leaves out the phone and the new key.
"""

import rig
from organisations import Organisation, admit


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan")
        ana, dan, phone = org.device("ana", "desk"), org.device("dan", "laptop"), org.device("dan", "phone")
        org.space(ana, "news")
        org.space(ana, "payroll")
        ana.start()
        admit(ana, dan, "news")
        invites = [ana.field("invite", "invite", ana.folder / "payroll") for _ in range(2)]

        def order_and_join(joiner: rig.Device) -> int:
            status, _, summary = org.revoke("--person", "dan")
            rig.expect(status == 0, f"setting up: the order ends with {summary}")
            return joiner.attempt("join", invites.pop(), joiner.folder / "payroll")[0]

        if not rig.CONTROL:
            rig.expect((status := order_and_join(phone)) == 1, f"his phone's `join` exits {status}")
            org.operator.do("org", "rekey", "--kit-file", org.kit)
            ana.do("sync")
        rig.expect((status := order_and_join(dan)) == 1, f"his laptop's `join` exits {status}")
        return "he is refused"
