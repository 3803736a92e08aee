"""After `recover`, `undo laptop --since T` deletes what the laptop, and all whom it invited, wrote before T.

These are the steps of docs/guide/laptop-taken.md for someone with only the kit. A change is meant to count
from when another device first saw it, and here a colleague's had seen each long before T. But the
time used is when the device that runs `undo` first read it.
Exits 0 if the earlier work stays. CONTROL=1: the spare was recovered, and had synced, before T.
"""

import time

import rig
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        laptop = world.found("laptop")
        ben, spare = world.join(laptop, "ben"), world.device("spare")
        for number in range(5):
            laptop.write(f"story-{number}.txt", b"months of work, part %d" % number)
        ben.write("bens.txt", b"ben's own work")
        world.settle(laptop, ben)
        honest = ben.tree()
        kit = world.root / "kit.txt"
        kit.write_text(laptop.kit)

        def recover() -> object:
            return spare.do("recover", spare.folder, "--kit-file", kit, "--names-only")

        if CONTROL:
            recover()
            spare.do("sync")
        time.sleep(4)
        since = str(int(time.time()))
        time.sleep(2)
        laptop.write("planted.txt", b"the thief's")
        laptop.do("sync")
        if not CONTROL:
            recover()
        spare.do("revoke", "laptop", "--since", "now")
        status = spare.attempt("undo", "laptop", "--since", since)[0]
        ben.do("sync")
        left = ben.tree()
        figure = f"undo exits {status}; of {len(honest)} files that ben had before the theft, {len(honest.keys() & left.keys())} are left"
        rig.expect(honest.items() <= left.items(), figure)
        return figure


rig.bar(check)
