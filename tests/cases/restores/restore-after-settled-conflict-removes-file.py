"""`restore` of an earlier version removes the file from every device, if a conflict over it was once settled by a rename.

Nothing fails. Ana and Ben edit `report.odt` at the same time, and settle that as docs/guide/folders.md says: they rename the
conflict copy, to `aside.odt`. Both files are in step on both devices. Later Ana goes back to the text from before the
conflict, with `cranny restore report.odt --version`.

Right: `report.odt` holds that text, and `aside.odt` stays. Wrong: `report.odt` is gone on every device.
CONTROL=1 settles the conflict by copying the copy to `aside.odt` and deleting it. Exits 0 if both files are right.
"""

import os
import shutil

import rig
from folders import texts
from world import World

ORIGINAL = "the original"


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        file, aside = ana.folder / "report.odt", ana.folder / "aside.odt"

        def sync() -> None:
            for device in (ana, ben, ana):
                device.do("sync")

        file.write_text(ORIGINAL)
        sync()
        original = ana.do("history", file)[0]["version"]
        file.write_text("Ana's rewrite")
        (ben.folder / "report.odt").write_text("Ben's rewrite of it")
        sync()
        (copy,) = ana.folder.glob("*.conflict-*")
        if os.environ.get("CONTROL"):
            shutil.copyfile(copy, aside)
            copy.unlink()
        else:
            copy.rename(aside)
        sync()
        settled = texts(ana)
        assert settled == texts(ben) and len(settled) == 2 and not ana.do("status")[0]["conflicts"]

        answer = ana.attempt("restore", file, "--version", original)
        sync()
        print("settled:", settled, "\n`restore`:", answer, "\nAna has:", texts(ana), "\nBen has:", texts(ben))
        rig.expect(texts(ana) == texts(ben) == settled | {"report.odt": ORIGINAL}, "the restored file is not there")
        return "the earlier version is back, and the other file stays"


rig.bar(check)
