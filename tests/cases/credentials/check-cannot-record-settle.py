"""Once a store begins to ignore early deletes, an admin can neither update its settings nor replace its credential.

The probe answers that finding by adding `?settle=2s` to the URL, and the space refuses any new description whose URL differs.
So `store check FOLDER` on the admin's own device fails with "Ask an admin to run this command", and records nothing, not
even that the store now lists. `store credential` fails in the same way, so a revocation that waits for it cannot go on.

Right: both commands succeed. CONTROL=1 has the store only begin to list.
"""

import json
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Rig, bar, expect, present, program
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig:
        argv: list[str | Path] = [
            program("cranny-lab"),
            "store",
            "--listen",
            "127.0.0.1:0",
            "--dir",
            rig.root / "store",
            "--faults-on-stdin",
            "--exit-with-stdin",
            "--token",
            "old",
            "--token",
            "new",
        ]
        with subprocess.Popen(argv, env=ENV, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as store:
            url, desk = present(store.stdout).readline().strip() + "/space", rig.device("desk")
            desk.env = ENV | {"CRANNY_STORE_TOKEN": "old"}
            desk.do("create", desk.folder, "--store", url, "--staleness", "0s")
            print(json.dumps(["--listing"] + ([] if CONTROL else ["--ignore-deletes-within", "1s"])), file=store.stdin, flush=True)
            time.sleep(1)
            failures = []
            desk.env |= {"CRANNY_STORE_TOKEN": "new"}
            for args in (("store", "check", desk.folder), ("store", "credential", desk.folder, url)):
                if status := desk.attempt(*args)[0]:
                    failures.append(f"`store {args[1]}` exits {status}: {desk.stderr.strip()!r}")
            expect(not failures, "\n".join(failures))
            return "both succeed"
