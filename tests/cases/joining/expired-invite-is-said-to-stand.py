"""`join` says "The request stands" of an invite that has expired within the hour, and that its inviter will never answer.

Right: it says that the invite has expired.
"""

import time

from rig import Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        desk, laptop = rig.found("desk"), rig.device("laptop")
        line = desk.do("invite", desk.folder, "--valid-for", "1s")[0]
        wait_until(lambda: time.time() > line["expires"] + 1, 30, "the invite's end")

        def has_asked() -> bool:
            status, _ = laptop.attempt("join", line["invite"], laptop.folder, "--timeout", "3s")
            return status == 75 and "has not been let in yet" in laptop.stderr

        wait_until(has_asked, 90, "the request")
        expect("expired" in laptop.stderr, f"`join` says {laptop.stderr!r}")
        return "it says that the invite has expired"
