"""Once the stores had lost many files, a running device listed them all several times in every ten seconds.

Right: saving notes takes at most three times the processor time that it took before, plus 0.3 s. The cheapest of three
spells counts, so that other work which falls into one does not. CONTROL=1 loses nothing.
"""

import os
import time
from pathlib import Path

from hosted import serve
from rig import CONTROL, TOKEN, Device, Rig, bar, expect, present
from servers import ENV

FILES = 30_000


def cost_of_notes(device: Device, prefix: str) -> float:
    def seconds() -> float:
        fields = Path(f"/proc/{present(device.daemon).pid}/stat").read_text().split()
        return int(fields[13]) / os.sysconf("SC_CLK_TCK")

    device.start()
    costs = []
    for spell in range(4):
        before = seconds()
        for number in range(4):
            device.write(f"{prefix}-{spell}-{number}.txt", b"Call me.")
            time.sleep(3)
        costs.append(seconds() - before)
    device.stop()
    return min(costs[1:])


@bar
def check() -> str:
    with Rig() as rig, serve(rig.root / "store") as url:
        ana = rig.device("ana")
        ana.env = ENV | {"CRANNY_STORE_TOKEN": TOKEN}
        ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
        for number in range(FILES):
            ana.write(f"mail/{number // 500}/{number}.eml", os.urandom(1000))
        for command in (["sync"], ["evict", str(ana.folder / "mail")]):
            expect(ana.attempt(*command, limit=400)[0] == 0, f"setting up: `{command[0]}` fails")
        before = cost_of_notes(ana, "early")

        packs = [it for it in (rig.root / "store").rglob("*") if it.stat().st_size > 800_000]
        for pack in [] if CONTROL else packs:
            pack.unlink()
        lost = sum(len(line.get("damaged", [])) for line in ana.attempt("check", ana.folder, limit=400)[1])
        expect(CONTROL or lost > FILES // 2, f"setting up: only {lost} files are lost")
        after = cost_of_notes(ana, "late")
        figure = f"four notes took {before:.2f} s of user time, and {after:.2f} s with {lost} lost files"
        expect(after <= 3 * before + 0.3, figure)
        return figure
