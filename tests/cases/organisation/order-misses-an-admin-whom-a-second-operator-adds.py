"""Dan is ordered out while the admin of his space is off, and his laptop's reports no longer arrive. As the command
waits, a second operator adds Ben, who attaches a space and lets Dan in. Then the first admin comes back.

Right: when the command says `done`, Dan is out of both. CONTROL=1 adds Ben before the order.
"""

import rig
from organisations import Organisation, admit, drop_puts, is_out, names_put


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "dan")
        second = world.join(org.operator, "second")
        ana, dan = org.device("ana", "desk"), org.device("dan", "laptop", is_enrolled=False)
        drop_puts(dan, names_put(dan, "org", "join", org.codes["dan"]))
        org.space(ana, "news")
        ana.start()
        folders = [admit(ana, dan, "news")]
        ana.stop()

        def add_ben() -> None:
            org.codes["ben"] = second.field("code", "org", "add", "ben")
            ben = org.device("ben", "desk")
            org.space(ben, "payroll")
            ben.start()
            folders.append(admit(ben, dan, "payroll"))

        if rig.CONTROL:
            add_ben()
        with org.waiting_order("--person", "dan") as finish:
            if not rig.CONTROL:
                add_ben()
            ana.start()
            summary = finish()
        still = [folder.name for folder in folders if not is_out(dan, folder)]
        rig.expect(not still, f"the order says {summary}, and Dan still syncs {still}")
        return f"done in {summary['spaces']} spaces"
