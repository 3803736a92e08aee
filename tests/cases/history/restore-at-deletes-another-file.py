"""`restore FILE --at` deletes another file on every device, and does not say so.

Nothing fails. Ana and Ben edit `report.odt` at the same time, and settle that as docs/guide/folders.md says: they rename the
conflict copy, to `follow-up.odt`, and go on working on that. Later Ana takes `report.odt` alone back to a moment before the
conflict, with no `--remove-newer`.

Right: `report.odt` is as it was then, and `follow-up.odt` stays. Wrong: `follow-up.odt` is gone on every device.
CONTROL=1 settles the conflict by copying the copy and deleting it. Exits 0 if the other file stays.
"""

import os
import shutil
import time

import rig
from folders import texts
from world import World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.kill()
        ben.kill()
        file, aside = ana.folder / "report.odt", ana.folder / "follow-up.odt"

        def sync() -> None:
            for device in (ana, ben, ana):
                device.do("sync")

        file.write_text("the original")
        sync()
        time.sleep(2)
        moment = int(time.time())
        time.sleep(2)
        file.write_text("Ana's rewrite")
        (ben.folder / file.name).write_text("Ben's rewrite of it")
        sync()
        (copy,) = ana.folder.glob("*.conflict-*")
        if os.environ.get("CONTROL"):
            shutil.copyfile(copy, aside)
            copy.unlink()
        else:
            copy.rename(aside)
        sync()
        assert texts(ana) == texts(ben) and len(texts(ana)) == 2 and not ana.do("status")[0]["conflicts"]

        (ben.folder / aside.name).write_text("a week of Ben's work")
        sync()
        before = texts(ana)
        answer = ana.attempt("restore", file, "--at", moment)
        sync()
        print("before:", before, "\n`restore`:", answer, "\nAna has:", texts(ana), "\nBen has:", texts(ben))
        rig.expect(
            texts(ana) == texts(ben) == before | {file.name: "the original"}, "`restore` changed more than the file that it was given"
        )
        return "only the named file went back"


rig.bar(check)
