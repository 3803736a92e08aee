"""Ana's file is for a group that she is not in, so the file that replaces it cannot have that group.

Right: her own group does not get the access instead, and her next edit leaves Ben's permissions alone.
"""

import os
import subprocess

import rig


@rig.bar
def check() -> str:
    if os.geteuid():
        rig.skip("it needs root, to use another group")
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("pay.txt", b"first")
        os.chown(ana.folder / "pay.txt", -1, 4321)
        (ana.folder / "pay.txt").chmod(0o640)
        world.settle(ana, ben)
        ben.write("pay.txt", b"second")
        ben.do("sync")
        subprocess.run([rig.need("setpriv"), "--bounding-set=-chown", *ana.argv("sync")], env=ana.env, check=True, capture_output=True)
        rig.expect(ana.tree() == {"pay.txt": b"second"}, f"Ana has {ana.tree()}")
        ana.write("pay.txt", b"third")
        world.settle(ana, ben)
        modes = [f"{(device.folder / 'pay.txt').stat().st_mode & 0o777:o}" for device in (ana, ben)]
        rig.expect(modes == ["600", "640"], f"the modes are {modes}")
        return "nobody gains access"
