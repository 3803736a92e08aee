"""Ana goes back and forth with Git and her editor, on two devices and then on a new disk. Last she undoes an edit of Ben's.

Right: only that is held, and it stops no other file.
"""

import shutil

import rig
from disks import run
from holds import answer, expect_held


@rig.bar
def check() -> str:
    program = rig.need("git")
    with rig.Rig() as world:
        ana = world.found("ana")
        ben, laptop = world.join(ana, "ben"), world.device("laptop")
        invite = ana.field("invite", "invite", ana.folder, "--mine")
        ana.start()
        laptop.do("join", invite, laptop.folder)
        ana.stop()

        def git(device: rig.Device, *args: str) -> None:
            device.do("sync")
            run(program, "-C", device.folder, "-c", "user.name=Ana", "-c", "user.email=ana@example.org", *args)
            expect_held(device)

        ana.write("story.txt", b"a draft\n")
        for args in ("init -qb main", "add story.txt", "commit -qm draft", "checkout -qb later"):
            git(ana, *args.split())
        ana.write("story.txt", b"the finished story\n")
        ana.write("notes.txt", b"notes\n")
        git(ana, "add", "story.txt", "notes.txt")
        git(ana, "commit", "-qm", "finished")
        for device, branch in ((ana, "main"), (laptop, "later"), (laptop, "main"), (ana, "later")):
            git(device, "checkout", "-q", branch)

        old = ana.folder.rename(world.root / "old-disk")
        run("cp", "-a", old, ana.folder)
        shutil.rmtree(old)
        git(ana, "checkout", "-q", "main")
        world.settle(ben)
        rig.expect(ben.tree()["story.txt"] == b"a draft\n", "her checkout has not reached Ben")

        ben.write("story.txt", b"a draft, corrected\n")
        world.settle(ben, ana)
        for text in (b"a slip\n", b"a draft, corrected\n"):
            ana.write("story.txt", text)
            expect_held(ana)
        ana.start()
        ana.write("story.txt", b"a draft\n")
        ana.write("other.txt", b"other work\n")
        world.settle(ana, ben)
        rig.expect(ben.tree()["story.txt"] == b"a draft, corrected\n" and "other.txt" in ben.tree(), "more or less than that is held")
        answer(ana, "--confirm", "story.txt")
        ben.do("sync")
        rig.expect(ben.tree()["story.txt"] == b"a draft\n", "what she has confirmed is not saved")
        return "she is asked once"
