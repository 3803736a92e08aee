"""`undo` takes a colleague's saved edit out of the file, along with the thief's.

Ana edits the first line of a file and saves it. The thief edits the last line on the stolen laptop, whose
sync merges the two. `undo` takes the merge to have two sound parents, Ana's version and the one that it had
replaced, and brings both back. The older one gets the file's name on every device, and Ana's edit is pushed
into a conflict copy. It exits 0, and names nothing. Exits 0 if the folder is as Ana left it, or if the file is
left alone and named. CONTROL=1: the laptop has Ana's edit before the thief makes theirs.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        create(desk, "news")
        story, stolen = desk.root / "news/story.txt", laptop.root / "news/story.txt"
        story.write_text("first\n\nsecond\n\nthird\n\nlast\n")
        let_in(desk, laptop, "news")
        for device in (desk, laptop, desk):
            device.do("sync")
        time.sleep(2)
        lost_at = int(time.time())

        story.write_text(anas := story.read_text().replace("first", "ANA'S CORRECTION"))
        desk.do("sync")
        if CONTROL:
            laptop.do("sync")
        stolen.write_text(stolen.read_text().replace("last", "THE THIEF'S LIE"))
        laptop.do("sync")
        laptop.do("sync")

        desk.do("revoke", "laptop", "--since", lost_at)
        status, lines, text = desk.attempt("undo", "laptop", "--since", lost_at)
        desk.do("sync")
        files = {file.name: file.read_text() for file in (desk.root / "news").glob("*.txt")}
        figure = f"undo exits {status} with {lines}; the folder holds {files}"
        rig.expect(
            files == {"story.txt": anas}
            or list(files) == ["story.txt"]
            and "ANA'S" in files["story.txt"]
            and "story.txt" in text + str(lines),
            figure,
        )
        return figure


rig.bar(check)
