"""In a space of two devices, `undo` silently takes back all that the lost one did while the other was off.

Ana works on her laptop while her desktop is off. Then the laptop is taken, and she runs `undo --since`
on the desktop. With no third device that has ever saved, no change counts as in doubt. Her honest
edit is reverted and her new file deleted, with exit 0.

Right: after "a time switched off, the change is in doubt: `undo` leaves it, names it and exits 1".
CONTROL=1: the space has a third device, which has saved a file and is off too.
"""

import time

import rig
from rig import CONTROL

HONEST = {"story.txt": b"the finished story\n", "interview.txt": b"a new interview\n"}


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop = world.join(desktop, "laptop")
        if CONTROL:
            phone = world.join(desktop, "phone")
            phone.write("photo.jpg", b"a photo")
            phone.do("sync")
        desktop.write("story.txt", b"a first draft\n")
        world.settle(desktop, laptop)
        for path, data in HONEST.items():
            laptop.write(path, data)
        laptop.do("sync")
        time.sleep(3)
        lost_at = int(time.time())
        time.sleep(2)
        status, _ = desktop.attempt("undo", "laptop", "--since", lost_at)
        figure = f"`undo` exits {status}; the desktop has {desktop.tree()}"
        rig.expect(HONEST.items() <= desktop.tree().items(), figure)
        return figure
