"""The shared key of a sole store is cancelled before it is replaced. The admin runs `store credential` with a new one, first with
`run` going, and the next time without. She tries a wrong key first.

Right: the space has the new key, her device keeps no login of its own, and a colleague gets back in with `store login`.
CONTROL=1 cancels each key only afterwards.
"""

import time

from hosted import serve
from rig import CONTROL, Rig, bar, expect, wait_until
from servers import ENV


@bar
def check() -> str:
    with Rig() as rig:
        tokens = rig.root / "tokens"
        tokens.write_text("one\n")

        def accept(*keys: str) -> None:
            tokens.write_text("".join(f"{key}\n" for key in keys))
            time.sleep(2)

        with serve(rig.root / "store", "--token-file", tokens, env=ENV) as url:
            ana, ben = rig.device("ana"), rig.device("ben")
            ana.env = ben.env = ENV | {"CRANNY_STORE_TOKEN": "one"}
            ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
            ana.start()
            ben.do("join", ana.field("invite", "invite", ana.folder), ben.folder)

            for old, new in (("one", "two"), ("two", "three")):
                accept(new, *[old] * CONTROL)
                ana.env = ENV | {"CRANNY_STORE_TOKEN": "wrong"}
                status, _ = ana.attempt("store", "credential", ana.folder, url, "--timeout", "5s")
                expect(status and "store login" not in ana.stderr, f"with a wrong key it exits {status}: {ana.stderr!r}")
                ana.env = ben.env = ENV | {"CRANNY_STORE_TOKEN": new}
                ana.do("store", "credential", ana.folder, url, "--timeout", "60s")
                accept(new)
                ben.do("store", "login", url)
                ana.write(new, b"saved")
                if not ana.daemon:
                    ana.do("sync")
                wait_until(lambda: ben.do("sync") and len(ben.tree()) == len(ana.tree()), 60, "Ana's file")
                ana.stop()
                for device in (ana, ben):
                    status, _ = device.attempt("store", "login", url, "--forget")
                    expect("no credential of its own" in device.stderr, f"{device.name} has kept a login: {status}")
            return "a cancelled key is replaced"
