"""Dan is ordered out while the admin of his one space is off. As the command waits, he uses an invite to a second
attached space, whose admin is running. Then the first admin comes back.

Right: when the command says `done`, Dan is out of both.
"""

import json
import subprocess

import rig
from organisations import Organisation, admit, is_out


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "ben", "dan")
        ana, ben, dan = org.device("ana", "desk"), org.device("ben", "desk"), org.device("dan", "laptop")
        org.space(ana, "news")
        org.space(ben, "payroll")
        ana.start()
        ben.start()
        folders = [admit(ana, dan, "news")]
        ana.stop()
        invite = ben.field("invite", "invite", ben.folder / "payroll", "--person", "dan")

        def join() -> None:
            if dan.attempt("join", invite, dan.folder / "payroll", "--timeout", "100s")[0] == 0:
                folders.append(dan.folder / "payroll")

        if rig.CONTROL:
            join()
        argv = org.operator.argv("org", "revoke", "--person", "dan", "--timeout", "400s")
        with subprocess.Popen(argv, env=org.operator.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as order:
            try:
                summaries = (line for line in map(json.loads, rig.present(order.stdout)) if "spaces" in line)
                rig.expect(next(summaries)["state"] == "pending", "the order does not wait for the admin who is off")
                if not rig.CONTROL:
                    join()
                ana.start()
                last = list(summaries)[-1]
                rig.expect(order.wait(60) == 0 and last["state"] == "done", f"the order ends with {last}")
            finally:
                order.kill()
        still = [folder.name for folder in folders if not is_out(dan, folder)]
        rig.expect(not still, f"the order says {last}, and Dan still syncs {still}")
        return f"done in {last['spaces']} spaces"
