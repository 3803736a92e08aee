"""A clock that was slow, and is right again after a reboot, frees versions that are seconds old.

The admin's clock is 60 days behind while it saves three versions. It then reboots, with the right time, and a
colleague saves a file. The 60 days pass for time switched off, the colleague's date is taken to bear that out, and
`compact` deletes the two earlier versions for good. The reboot is a new boot id, in a mount namespace of the commands.

Right: no wrong clock shortens the history period. CONTROL=1 has the clock right throughout.
"""

import os
import uuid

import rig
from folders import join, put, settle
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    rig.need("faketime")
    rig.need_root()
    with World(3) as world:
        ana = Device(world, "ana")
        slow = ["faketime", "-m", "--exclude-monotonic", "-f", "+0d" if CONTROL else "-60d"]
        ana.env["NO_FAKE_STAT"] = "1"
        ana.command = lambda *args: ana.spawn([*slow, rig.program("cranny"), "--home", ana.home, "--json", *args])
        ana.do("init", "ana")
        ana.do("create", ana.folder, *(word for store in world.stores for word in ("--store", store.url)), "--staleness", "0s")
        for _ in range(3):
            put(ana, "draft.bin", os.urandom(200_000))
            ana.do("sync")

        boot = world.root / "boot_id"
        boot.write_text(f"{uuid.uuid4()}\n")
        rebooted = ["unshare", "--mount", "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
        ana.command = lambda *args: ana.spawn([*rebooted, rig.program("cranny"), "--home", ana.home, "--json", *args])
        ben = join(world, ana, "ben")
        put(ben, "note.txt", b"hello")
        settle(ben, ana)
        compacted = ana.do("compact", ana.folder)
        kept = len(ana.do("history", ana.folder / "draft.bin"))
        figure = f"compact says {compacted}; {kept} of 3 versions are left"
        rig.expect(kept == 3, figure)
        return figure
