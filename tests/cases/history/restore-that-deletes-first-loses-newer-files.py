"""Beside `run`, a restore deletes Ben's newer file some seconds before it writes anything, as `rsync --delete-before` does.

That deletion is saved, since a user's would look the same. Then the old files come, with the folder's marker or without.
Right: `deletions` lists the file, and `--undo` brings it back for everyone.
"""

import rig
from disks import run
from rig import wait_until


def restore(world: rig.Rig, label: str, parts: list[str]) -> None:
    ana = world.found("ana")
    ben = world.join(ana, "ben")
    ana.start()
    ben.write("stories/harbour.txt", b"a first draft\n")
    world.settle(ben, ana)
    run("cp", "-a", ana.folder, backup := world.root / label)
    ben.write("stories/harbour.txt", b"the finished story\n")
    ben.write(newer := "stories/court.txt", b"written since the backup\n")
    world.settle(ben, ana)
    wanted = ben.tree()

    (ana.folder / newer).unlink()
    wait_until(lambda: ben.do("sync") and newer not in ben.tree(), 30, "setting up: the deletion is not saved")
    run("cp", "-a", *(backup / part for part in parts), ana.folder)
    held = {hold["path"]: hold["cause"] for hold in ana.field("holds", "deletions", ana.folder)}
    rig.expect(held.get(newer) == "deleted-before-restore", f"{label}, the question is about {held}")
    ana.do("deletions", ana.folder, "--undo")
    world.settle(ana, ben)
    rig.expect(ana.tree() == ben.tree() == wanted, f"{label}, ana has {ana.tree()} and ben {ben.tree()}")


@rig.bar
def check() -> str:
    for label, parts in {"without the marker": ["stories"], "with the marker": [".cranny", "stories"]}.items():
        with rig.Rig() as world:
            restore(world, label, parts)
    return "the newer files came back"
