"""`cranny attach` on a folder that was replaced from a backup deletes files on other devices.

Ben's folder is lost, so Cranny pauses. He copies his last backup of it to a new drive, `.cranny` and all, and runs
`cranny attach NEW --from OLD`, whose help says: "Files that are there are kept, and those that are missing are fetched
again. Nothing is deleted on other devices." Since the backup, Ana has added one file and edited another.

Right: Ben gets Ana's later work again. Wrong: her new file is deleted and her edit reverted, on every device.
CONTROL=1 leaves `.cranny` out of the copy. Exits 0 if Ana's work stays.
"""

import os
import shutil
from pathlib import Path

import rig
from world import World


def texts(folder: Path) -> dict[str, str]:
    return {file.name: file.read_text() for file in sorted(folder.iterdir()) if file.is_file()}


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        (ana.folder / "story.md").write_text("First draft.\n")
        ana.do("sync")
        ben.do("sync")
        backup = ben.backup("backup") / "folder"
        (ana.folder / "story.md").write_text("The finished story.\n")
        (ana.folder / "interview.txt").write_text("The only transcript.\n")
        ana.do("sync")
        ben.do("sync")
        wanted, new = texts(ana.folder), ben.root / "new-drive"

        shutil.rmtree(ben.folder)
        print("With the folder gone:", ben.attempt("status")[1][0]["trouble"])
        shutil.copytree(backup, new, ignore=shutil.ignore_patterns(*[".cranny"] * bool(os.environ.get("CONTROL"))))
        status = ben.attempt("attach", new, "--from", ben.folder)[0]
        ben.attempt("sync")
        ana.do("sync")
        print(f"`attach` exits {status}\nAna left:", wanted, "\nAna has: ", texts(ana.folder))
        rig.expect(wanted.items() <= texts(ana.folder).items(), "`attach` undid Ana's saved work on her own device")
        return "nothing was deleted or reverted elsewhere"


rig.bar(check)
