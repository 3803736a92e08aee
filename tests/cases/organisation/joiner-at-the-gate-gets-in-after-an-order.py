"""Bo tells the operator that Dan is at the gate, and is killed before he saves Dan's papers. Dan is ordered out, and
Ana, who has never heard of him, answers `done` for the space. Then Bo comes back.

Right: Bo does not let him in. CONTROL=1 lets him in before the order.
"""

import subprocess
from collections import Counter

import rig
from organisations import Organisation, admit, kill_at_put, names_put


def leave_request(joiner: rig.Device, *join: rig.Word) -> None:
    """Ends `join` once it asks again and again for one answer."""

    def is_waiting() -> bool:
        own = [it for it in joiner.rig.store.log[before:] if it.who == joiner.name]
        puts = [at for at, it in enumerate(own) if it.method == "PUT"]
        return bool(puts) and max(Counter(it.name for it in own[puts[-1] :] if it.status == 404).values(), default=0) >= 5

    before = len(joiner.rig.store.log)
    with subprocess.Popen(joiner.argv(*join), env=joiner.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        try:
            rig.wait_until(is_waiting, 300, "setting up: the request")
        finally:
            command.kill()


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        org = Organisation(world, "ana", "bo", "dan")
        ana, bo, dan = org.device("ana", "desk"), org.device("bo", "desk", is_enrolled=False), org.device("dan", "laptop")
        mail = names_put(bo, "org", "join", org.codes["bo"])
        label = org.space(ana, "news")
        ana.start()
        news = admit(ana, bo, "news", "--admin")
        join = ("join", bo.field("invite", "invite", news), dan.folder / "news")
        if rig.CONTROL:
            bo.start()
            dan.do(*join)
            bo.stop()
        else:
            leave_request(dan, *join)
            kill_at_put(bo, mail, "sync", lands=True)

        status, each, summary = org.revoke("--person", "dan")
        rig.expect((status, list(each)) == (0, [label]), f"setting up: the order ends with {summary} and {each}")
        covered = {line["id"] for line in ana.do("devices")}
        ana.stop()
        bo.do("sync")
        new = [line["member"] for line in bo.do("devices") if line["id"] not in covered]
        rig.expect(not new, f"Bo lets {new} into a space for which the order has said `done`")
        return "nobody gets in"
