"""On a full disk, commands that fetch files exit 0 and say that they have, with no file fetched.

`deletions --undo` says "Brought back 30 files", `attach` "is in step again", `follow` "is now kept on
this device" and `recover` "is restored". None of the files is there. Only `sync` and `get` look at what
their pass had to skip.

Exit status 0 means finished, and 75 unfinished. Exits 0 if no command exits 0 without the files.
With CONTROL=1 the disk has room. It needs the right to mount a tmpfs.
"""

import contextlib
import shutil
import subprocess
from pathlib import Path

import rig
from disks import unmount
from rig import CONTROL
from world import World

FILES = 30


def fill(path: Path) -> None:
    """Leaves room for Cranny's own small files, and for no document."""
    with open(path, "wb", buffering=0) as file:
        with contextlib.suppress(OSError):
            while not CONTROL:
                file.write(bytes(4096))
        file.truncate(max(0, file.tell() - 40_000))


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        disk = world.root / "data"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)
        cleanup.callback(unmount, disk)
        ben, ana, spare = world.found("ben", 0), world.device("ana"), world.device("spare")
        ana.folder, spare.folder = disk / "newsroom", disk / "recovered"
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        (spare.root / "kit").write_text(world.kit)
        (ben.folder / "desk").mkdir()
        for number in range(FILES):
            (ben.folder / "desk" / f"{number}.txt").write_text(f"note {number:03}\n" * 10_000)
        ben.do("sync")
        ana.do("sync")

        shutil.rmtree(ana.folder / "desk")
        rig.expect(ana.attempt("sync")[1][0]["held_deletions"] == FILES, "the deletions are not held")
        fill(disk / "filler")
        wrong = []
        for device, command in (
            (ana, ("deletions", ana.folder, "--undo")),
            (ana, ("follow", ana.folder / "desk")),
            (ana, ("attach", ana.folder)),
            (spare, ("recover", spare.folder, "--kit-file", spare.root / "kit")),
        ):
            status, lines, _ = device.attempt(*command)
            here = len(list(device.folder.glob("desk/*")))
            if status == 0 and here < FILES:
                wrong.append(f"`{command[0]}` exits 0 with {here} of {FILES} files")
        rig.expect(not wrong, "; ".join(wrong))
        return "no command claimed files that it had not fetched"


rig.bar(check)
