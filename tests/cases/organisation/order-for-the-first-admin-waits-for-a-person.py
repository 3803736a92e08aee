"""Ana is the only admin of one space, and the first of two in another. Her laptop is ordered out.

Right: the first space needs its kit. In the second, Bo's device holds the order and names a command. Once Bo has
run that, `--without` the first space gives `done`. Bo only ever syncs by hand.
"""

import re
import shlex

import rig
from organisations import Organisation, admit, is_out


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "bo")
        ana, bo = org.device("ana", "laptop"), org.device("bo", "desk")
        alone, shared = org.space(ana, "alone"), org.space(ana, "shared")
        ana.start()
        admit(ana, bo, "shared", "--admin")
        ana.stop()
        ana.do("sync")

        org.leave_order("ana/laptop", "--since", "now")
        bo.do("sync")
        status, each, summary = org.leave_order("ana/laptop", "--since", "now")
        whys = (each[alone]["why"], each[shared]["why"])
        rig.expect((status, summary["state"], whys) == (75, "pending", ("needs-kit", "needs-word")), f"it exits {status} with {each}")
        rig.expect(not is_out(ana, ana.folder / "shared"), "the later admin has revoked the first unasked")

        rig.expect(bo.field("held_orders", "status")[0]["who"] == "ana/laptop", "Bo's `status` does not list the order")
        told = re.search(r"`cranny (revoke [^`]*)`", bo.in_terminal("status", answer="")[2])
        bo.do(*shlex.split(rig.present(told)[1]))
        bo.do("sync")
        status, each, summary = org.revoke("ana/laptop", "--since", "now", "--without", alone)
        rig.expect((status, summary["state"], summary["left_out"]) == (0, "done", 1), f"then it exits {status} with {each}")
        rig.expect(each[alone]["state"] == "pending", f"the space with no other admin is {each[alone]}")
        return "the order waited for Bo's word"
