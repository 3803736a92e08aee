"""On exFAT under FUSE, a file that its user saves just as a colleague's version takes its name is destroyed.

That driver has no link, and no rename that refuses to replace. `strace` only holds `sync` up before a call that names or fills the file.

Right: both are kept. CONTROL=1: Ben saves before `sync` starts.
"""

import os
import re
import subprocess

import rig
from drives import join_on, mounted
from rig import CONTROL

ANAS, BENS = b"ana's draft\n", b"ben's only copy of an hour's work\n"

# The calls that are held up, what the last of them says, and whether Ben saves in place.
MOMENTS = [
    ("renameat,openat", r"renameat\(|O_EXCL", False),
    ("renameat,openat", r"renameat\(|O_EXCL", True),
    ("renameat,write", r"renameat\(|write\(", True),
    ("renameat,write", r"renameat\(|write\(", False),
]


def race(ana: rig.Device, ben: rig.Device, name: str, held: str, last: str, in_place: bool) -> None:
    ana.write(name, ANAS + name.encode())
    ana.do("sync")

    def save() -> None:
        (ben.folder / (name if in_place else ".goutputstream-1")).write_bytes(BENS + name.encode())
        if not in_place:
            os.rename(ben.folder / ".goutputstream-1", ben.folder / name)

    if CONTROL:
        save()
    calls = ana.rig.root / f"{name}.calls"
    calls.touch()
    slow = [rig.need("strace"), "-f", "-o", str(calls), "--seccomp-bpf", "-P", name, "-P", str(ben.folder / name)]
    slow += ["-e", f"trace={held}", "-e", f"inject={held}:delay_enter=3s"]
    with subprocess.Popen([*slow, *ben.argv("sync")], env=ben.env, stdout=subprocess.DEVNULL):
        if not CONTROL:
            rig.wait_until(lambda: re.search(last, calls.read_text()), 120, "setting up: the placing")
            save()


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        ben = join_on(drive, ana, "ben")
        for number, moment in enumerate(MOMENTS):
            name = f"story{number}.doc"
            race(ana, ben, name, *moment)
            world.settle(ben, ana)
            sides = sorted(data for path, data in ben.tree().items() if path.startswith(f"story{number}"))
            rig.expect(sides == [ANAS + name.encode(), BENS + name.encode()], f"at {moment}, Ben has {sides}")
        return "both are kept"
