"""`unshare` says that its request is kept. `travel --offline` then drops it without a word, and the link goes on for good.

Right: `travel` refuses, as it does for a revocation that only this device knows of.
CONTROL=1: the link is ended before the journey.
"""

import rig
from rig import CONTROL, NOT_FINISHED


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, outsider = world.join(ana, "ben"), world.device("outsider", init=False)
        ben.write("report.txt", b"the harbour contract was rigged\n")
        link = ben.field("link", "share", ben.folder / "report.txt")
        ben.start()
        rig.wait_until((ben.home / "socket").exists, 60, "set-up: `run` starts")
        ben.do("sync")
        world.store.down = True
        status, _ = ben.attempt("unshare", ben.folder / "report.txt", "--timeout", "10s")
        rig.expect(status == NOT_FINISHED and "is kept" in ben.stderr, f"set-up: `unshare` says {ben.stderr!r}")
        if CONTROL:
            world.store.down = False
            ben.do("unshare", ben.folder / "report.txt")
        status, warning = ben.attempt("travel", "--offline")[0], ben.stderr
        world.store.down = False
        world.settle(ana)
        opens = outsider.attempt("open", link, world.root / "opened")[0] == 0
        figure = f"`travel` exits {status} and warns {warning!r}; the link {'opens' if opens else 'has ended'}"
        rig.expect(status != 0 or not opens, figure)
        if status != 0:
            ben.do("sync")
            ben.do("travel")
            rig.expect(outsider.attempt("open", link, world.root / "again")[0] != 0, "the link outlasts a later `travel`")
        return figure
