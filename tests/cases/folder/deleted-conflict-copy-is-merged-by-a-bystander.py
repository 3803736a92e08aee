"""An editor settles two colleagues' conflict: she takes one line from the copy, and deletes the copy. The rest of it is merged in too.

Right: "To settle one, delete it" (docs/guide/folders.md), and the file holds what she wrote.
CONTROL=1: her `cranny run` is stopped and started again after the copy has arrived.
"""

import os
import time

import rig
from folders import found, join, put, settle, stop, tree
from rig import CONTROL
from world import World


def story(title: str, middle: str = "middle", end: str = "end") -> bytes:
    return f"{title}\n1\n2\n{middle}\n4\n5\n{end}\n".encode()


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        ben, cy = join(world, ana, "ben"), join(world, ana, "cy")
        put(ana, "story.txt", story("title"))
        settle(ana, ben, cy)
        cy.start()
        time.sleep(2)
        put(ana, "story.txt", story("ana's title", middle="ana's middle"))
        put(ben, "story.txt", story("ben's title", end="ben's end"))
        settle(ana, ben, cy)
        if CONTROL:
            stop(cy)
            cy.start()
            time.sleep(2)
        file, copy = cy.folder / "story.txt", next(cy.folder.glob("story.conflict-*"))
        wanted = copy.read_bytes().partition(b"\n")[0] + b"\n" + file.read_bytes().partition(b"\n")[2]
        file.write_bytes(wanted)
        time.sleep(float(os.environ.get("PAUSE", "0")))
        copy.unlink(missing_ok=True)
        time.sleep(2)
        settle(cy, ana, ben)
        figure = f"she wrote {wanted!r}, and ana has {tree(ana)}"
        rig.expect(tree(ana) == {"story.txt": wanted}, figure)
        return figure
