"""A laptop leaves its last space with `travel --offline`, so what is read back from its disk still opens that.

Right: its card cuts it off, also if it has joined again since. The card and its stores' addresses go with `travel --revoked`.
"""

import json
import shutil
import subprocess
from pathlib import Path

from rig import Rig, bar, expect, program


def opens(home: Path) -> bool:
    report = subprocess.run([program("cranny-lab"), "crack", home], env={}, capture_output=True, check=True).stdout
    return bool(json.loads(report)["documents"])


@bar
def check() -> str:
    with Rig() as rig:
        desk, hotel = rig.found("desk"), rig.device("hotel", init=False)
        desk.write("source.txt", b"her name")
        desk.do("sync")
        for comes_back in False, True:
            laptop = rig.join(desk, f"laptop{int(comes_back)}")
            card = laptop.field("card", "card", "new")
            disks = [shutil.copytree(laptop.home, laptop.home.with_name("remnant"), ignore=shutil.ignore_patterns("socket"))]
            laptop.do("travel", "--offline")
            said = laptop.stderr
            if comes_back:
                invite = desk.field("invite", "invite", desk.folder)
                desk.start()
                laptop.do("join", invite, laptop.folder)
                desk.stop()
                disks.append(laptop.home)
            expect(all(map(opens, disks)), "setting up: a disk opens nothing")
            status, lines = hotel.attempt("card", "use", card)
            expect(status == 0 and [line["state"] for line in lines] == ["cut-off"], f"the card exits {status}: {lines}")
            expect(not any(map(opens, disks)), "a disk opens the space after `cut off`")
            expect("card STILL WORKS" in said, f"`travel` said {said}")
            if not comes_back:
                laptop.do("travel", "--revoked")
                expect("card has ended" in laptop.stderr, f"`travel --revoked` says {laptop.stderr}")
                expect(rig.store.url.encode() not in (laptop.home / "device").read_bytes(), "the device still names the store")
        return "the card cuts it off"
