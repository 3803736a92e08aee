"""A script recovers, and a file is written. Saves wait for a word on the other admin. No store has gone back, and nobody was ever
revoked. The script runs `recover` again as it is, and then with `--yes`.

Right: the pause names its true cause, `recover` exits 75 while it lasts, and `--yes` finishes the recovery.
CONTROL=1 gives `--yes` from the start.
"""

from folders import found, put, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        ana, spare = found(world, "ana", world.stores), world.device("spare")
        put(ana, "draft", b"first words")
        ana.do("sync")
        (spare.root / "kit").write_text(world.kit)
        recover = ("recover", "--kit-file", spare.root / "kit", spare.folder)
        if not CONTROL:
            spare.do(*recover)
            put(spare, "source", b"a name")
            status, _, text = spare.attempt(*recover, timeout=10)
            expect(status == 75, f"the retry exits {status}: {text}")
            expect("forgotten" not in text and "devices --checked" in text, f"the pause is explained as: {text}")
        status, _, text = spare.attempt(*recover, "--yes", timeout=60)
        expect(status == 0, f"with --yes it exits {status}: {text}")
        put(spare, "source", b"a name")
        spare.do("sync")
        ana.do("sync")
        expect("source" in tree(ana), "the recovered device's file has not arrived")
        return "a retry with --yes finishes the recovery"
