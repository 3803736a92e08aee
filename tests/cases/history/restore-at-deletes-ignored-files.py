"""`restore --at --remove-newer` deletes and reverts, for everyone, files that this device ignores.

Right: "an ignored path is neither sent, fetched nor deleted".
CONTROL=1: Ben's work is from before the moment.
"""

import time

import rig
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        (ana.folder / ".crannyignore").write_text("photos/\n")
        ana.write("story.txt", b"first\n")
        ben.write("photos/old.jpg", b"uncropped")
        photos = {"photos/old.jpg": b"cropped", "photos/new.jpg": b"new"}

        def work() -> None:
            for path, data in photos.items():
                ben.write(path, data)

        if CONTROL:
            work()
        world.settle(ana, ben)
        moment = int(time.time()) + 1
        time.sleep(3)
        work()
        ben.write("story.txt", b"second\n")
        ben.do("sync")
        ana.do("restore", ana.folder, "--at", moment, "--remove-newer")
        ben.do("sync")
        figure = f"ben has {ben.tree()}"
        rig.expect(ben.tree() == photos | {"story.txt": b"first\n"}, figure)
        return figure
