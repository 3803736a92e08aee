"""`org rekey` is killed once it has saved the new key, and before any device can find that. Two pairs of people then
enrol under the old key, and each shares a space. One of the first pair is ordered out. The other order follows a
`rekey` that finishes.

Right: `status`, `fleet` and the order warn until then, and both orders wait for their spaces. CONTROL=1 leaves out the kill.
"""

from collections import Counter

import rig
from organisations import Organisation, admit, kill_at_put, names_put


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "ben", "dan", "eve")
        operator, rekey, faults = org.operator, ("org", "rekey", "--kit-file", org.kit), []

        def share(admin_name: str, member: str) -> str:
            admin = org.device(admin_name, "desk")
            label = org.space(admin, "news")
            admin.start()
            admit(admin, org.device(member, "laptop"), "news")
            admin.stop()
            return label

        def order(person: str, label: str) -> None:
            status, each, summary = org.leave_order("--person", person)
            if (status, list(each)) != (rig.NOT_FINISHED, [label]):
                faults.append(f"the order says {summary['state']} in {summary['spaces']} spaces while {person} is in one")

        def check_warnings(are_due: bool) -> None:
            said = {"the order": operator.stderr}
            line = operator.attempt("status")[1][0]
            operator.do("fleet")
            said |= {"`status`": str(line["warnings"]), "`fleet`": operator.stderr}
            faults.extend(f"{who} {'gives no' if are_due else 'gives a'} warning" for who in said if ("rekey" in said[who]) != are_due)
            rig.expect(line["state"] != "needs-attention" or are_due, "the office needs attention after a whole `rekey`")

        # A later charter goes to the same names. There is one for each person, and each is larger than a bell.
        sizes = {name: len(world.store.objects().get(name, b"")) for name in names_put(operator, *rekey)}
        size = max(size for size, count in Counter(sizes.values()).items() if count >= len(org.codes))
        charters = {name for name in sizes if sizes[name] == size}
        if not rig.CONTROL:
            kill_at_put(operator, charters, *rekey, lands=False)
        order("dan", share("ana", "dan"))
        check_warnings(not rig.CONTROL)

        label = share("ben", "eve")
        generation = operator.field("generation", *rekey)
        rig.expect(generation == 4 - rig.CONTROL, f"setting up: the last `rekey` makes generation {generation}")
        order("eve", label)
        check_warnings(False)
        rig.expect(not faults, "; ".join(faults))
        return "both orders wait"
