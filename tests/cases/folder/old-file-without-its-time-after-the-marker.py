"""A backup is copied over the folder beside `run`, without its times, `.cranny` first. Its old story stays saved as an edit.

Right: after a restore, nothing old is published. CONTROL=1: the copy keeps the times.
"""

import rig
from backups import copy_beside_run, take
from holds import answer
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("story.txt", b"a draft\n")
        world.settle(ben, ana)
        backup = take(ana)
        ben.write("story.txt", b"the finished story\n")
        world.settle(ben, ana)
        rig.after(3)  # Times that are closer count as the same.
        copy_beside_run(ana, backup, "-a" if CONTROL else "-r", [".cranny"], ["story.txt"])
        world.settle(ana, ben)
        rig.expect(ben.tree() == {"story.txt": b"the finished story\n"}, f"Ben now has {ben.tree()}")
        answer(ana, "--undo", "story.txt")
        rig.expect(ana.tree() == ben.tree(), f"after the undo Ana has {ana.tree()}")
        return "the finished story stands"
