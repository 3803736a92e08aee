"""A recovery is killed just after it has enrolled its device. Its user recovers her other space, and then the first again.

Right: the device has one entry in each. CONTROL=1 repeats the first recovery before the other.
"""

import subprocess
import time
from typing import Any

import rig
from rig import CONTROL, Rig


@rig.bar
def check() -> str:
    with Rig() as site:
        ana, spare = site.found("ana"), site.device("spare")
        first, other = site.root / "first", site.root / "other"
        first.write_text(ana.kit)
        other.write_text(ana.field("recovery_kit", "create", ana.folder.parent / "other", "--store", site.store.url, "--staleness", "0s"))
        recoveries = [("recover", "--kit-file", str(kit), str(spare.folder / kit.name)) for kit in (first, other)]
        answer = site.store.answer

        def entries() -> int:
            return sum((it.get("device"), it.get("state")) == ("spare", "active") for it in ana.do("devices"))

        def kill_once_in(who: str, method: str, *rest: Any) -> rig.Answer:
            reply = answer(who, method, *rest)
            if (who, method) == ("spare", "PUT") and recovering.poll() is None and entries():
                recovering.kill()
                time.sleep(1)
            return reply

        vars(site.store)["answer"] = kill_once_in
        recovering = spare.daemon = subprocess.Popen(spare.argv(*recoveries[0]), env=spare.env, stdout=subprocess.DEVNULL)
        rig.expect(recovering.wait(120) < 0, "setting up: the recovery was not stopped")
        for words in recoveries if CONTROL else reversed(recoveries):
            spare.do(*words)
        rig.expect(entries() == 2, f"the device is an admin {entries()} times in two spaces")
        return "one entry in each space"
