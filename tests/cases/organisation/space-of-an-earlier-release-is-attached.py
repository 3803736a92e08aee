"""A space and its two devices come from the last release. They are upgraded, enrolled and attached, and Dan pairs
a phone. Its card is with the operator.

Right: attaching needs the upgrade, and an unenrolled device then lets nobody in. The phone is enrolled by the pairing.
The card cuts it off while the admin is away, and the order is `done` once she is back.
"""

import json
import subprocess

import rig
from organisations import Organisation, admit, is_out


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org, latest = Organisation(world, "ana", "dan"), world.cranny
        world.cranny = rig.release(3)
        ana, dan = org.device("ana", "desk", is_enrolled=False), org.device("dan", "laptop", is_enrolled=False)
        ana.do("create", ana.folder / "news", *org.store)
        ana.start()
        news = admit(ana, dan, "news")
        ana.stop()

        world.cranny = latest
        ana.do("org", "join", org.codes["ana"])
        rig.expect(ana.attempt("org", "attach", ana.folder / "news")[0] == 1 and "upgrade" in ana.stderr, "format 3 is attached")
        ana.do("upgrade", ana.folder / "news")
        ana.do("org", "attach", ana.folder / "news")
        rig.expect(org.operator.field("unnamed", "fleet", "--spaces") == 1, "Dan is not counted as unenrolled")
        rig.expect(dan.attempt("invite", news, "--mine")[0] == 1 and "org join" in dan.stderr, "an unenrolled device invites")
        dan.do("org", "join", org.codes["dan"])

        ana.start()
        phone = org.device("dan", "phone", is_enrolled=False)
        with subprocess.Popen(
            dan.argv("--timeout", "110s", "pair", "--into", dan.folder), env=dan.env, stdout=subprocess.PIPE, text=True
        ) as shown:
            phone.do("pair", json.loads(rig.present(shown.stdout).readline())["code"], "--into", phone.folder)
            shown.communicate()
        ana.stop()
        rig.expect(phone.field("person", "org", "status") == "dan", "the pairing does not enrol the phone")

        org.operator.do("card", "hold", phone.field("card", "card", "new"))
        org.leave_order("dan/phone", "--since", "now", until=lambda: is_out(phone, phone.folder / "news"))
        ana.start()
        status, each, summary = org.revoke("dan/phone", "--since", "now")
        rig.expect((status, summary["state"], len(each)) == (0, "done", 1), f"`org revoke` exits {status} with {each}")
        rig.expect(not is_out(dan, news), "the laptop went too")
        return "an upgraded space takes orders"
