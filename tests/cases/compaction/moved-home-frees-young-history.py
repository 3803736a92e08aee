"""A home that is moved from a machine with a slow clock to one that has long been on frees versions that are seconds old.

The admin's old machine is 60 days behind while it saves three versions. Its home then goes to a server with the right
time, which has been up for 45 days. The new boot id passes for a reboot, and the server's 45 days for time that has
passed since the last reading. `compact` deletes the two earlier versions for good. The server is a new boot id and a
time since boot, in namespaces of the commands.

Right: no wrong clock shortens the history period. CONTROL=1 has the old machine's clock right.
"""

import os
import subprocess
import uuid

import rig
from folders import put
from rig import CONTROL
from world import Device, World


@rig.bar
def check() -> str:
    rig.need("faketime")
    rig.need_root()
    long_on = ["unshare", "--mount", "--time", "--fork", "--kill-child", "--boottime", str(45 * 86400)]
    if subprocess.run([*long_on, "true"], capture_output=True).returncode:
        rig.skip("it needs time namespaces")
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
        server = [*long_on, "sh", "-c", f'mount --bind {boot} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
        ana.command = lambda *args: ana.spawn([*server, rig.program("cranny"), "--home", ana.home, "--json", *args])
        ana.do("sync")
        compacted = ana.do("compact", ana.folder)
        kept = len(ana.do("history", ana.folder / "draft.bin"))
        figure = f"compact says {compacted}; {kept} of 3 versions are left"
        rig.expect(kept == 3, figure)
        return figure
