"""Ana gives a file a group of its own, evicts it, and gets it again. It has lost that group.

She also has a rule file in `desk`, which Ben renames. The rules stay in the old folder, so the next file that they name is sent.

Right: the file comes back as it was, or `evict` keeps it; and the file is kept back. CONTROL=1 neither evicts nor renames.
"""

import os

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL, expect
from world import World

GROUP = 4242


@rig.bar
def check() -> str:
    rig.need_root()
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben = join(world, ana, "ben")
        put(ana, "payroll.txt", b"for the accountants")
        put(ana, "desk/story.txt", b"a story")
        put(ana, "desk/.crannyignore", b"*.wav\n")
        payroll = ana.folder / "payroll.txt"
        os.chown(payroll, -1, GROUP)
        payroll.chmod(0o640)
        settle(ana, ben)

        desk = "desk" if CONTROL else "city-desk"
        if not CONTROL:
            ana.attempt("evict", payroll)
            ana.do("get", payroll)
            (ben.folder / "desk").rename(ben.folder / desk)
        settle(ben, ana)
        put(ana, f"{desk}/interview.wav", b"SECRET")
        for device in ana, ben:
            device.attempt("sync")

        wrong = []
        if payroll.stat().st_gid != GROUP:
            wrong.append("the file has lost its group")
        if b"SECRET" in tree(ben).values():
            wrong.append("Ben has the recording that the folder's rules name")
        expect(not wrong, "; ".join(wrong))
        return "the file and the rules are as they were"
