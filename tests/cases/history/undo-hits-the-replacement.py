"""`exposure laptop` and `undo laptop` act on the replacement laptop, and not on the stolen one.

A thief edits a file on Ana's laptop. She revokes it, pairs a new one under the same name, and works on
it. `exposure laptop --since` then reports none of the thief's changes, and `undo laptop --since` deletes her
own new file and leaves the thief's edit. Both exit 0: of two devices with one name, they silently choose
the one that is not revoked. Exits 0 if the thief's edit is undone and her work stays, or if `undo`
refuses the name and changes nothing. CONTROL=1: the replacement has another name.
"""

import time

import rig
from rig import CONTROL
from spaces import create, machine, pair
from world import World


def check() -> str:
    with World(3) as world:
        desk, stolen = machine(world, "desk", "desk", "ana"), machine(world, "stolen", "laptop", "ana")
        new = machine(world, "new", "notebook" if CONTROL else "laptop", "ana")
        create(desk, "news")
        (desk.root / "news/story.txt").write_text("the true story")
        desk.do("sync")
        pair(desk, stolen)
        stolen.do("sync")
        desk.do("sync")
        time.sleep(2)
        lost_at = int(time.time())
        (stolen.root / "news/story.txt").write_text("the thief's story")
        stolen.do("sync")
        desk.do("revoke", "laptop", "--since", lost_at)
        pair(desk, new)
        (new.root / "news/draft.txt").write_text("her own new work")
        new.do("sync")
        desk.do("sync")

        status, lines, text = desk.attempt("exposure", "ana/laptop", "--since", lost_at)
        print("exposure exits", status, "and lists", [change["after"] for line in lines for change in line["changed"]])
        status, lines, text = desk.attempt("undo", "ana/laptop", "--since", lost_at)
        files = {file.name: file.read_text() for file in (desk.root / "news").glob("*.txt")}
        figure = f"undo exits {status}, and the folder holds {files}"
        rig.expect("draft.txt" in files and (status != 0 or files["story.txt"] == "the true story"), figure)
        return figure


rig.bar(check)
