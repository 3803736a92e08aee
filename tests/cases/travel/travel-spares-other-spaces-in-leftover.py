"""A second `travel` touches no space that has since moved into the folder which the first has left.

Another home joins in the leftover itself. In a second leftover, the same home joins in a subfolder. Exits 0 if `travel`
on each leftover exits 1 and leaves those spaces' files, even with `--delete-unsynced --force`.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("story.txt", b"a story\n")
        ana.do("sync")
        ben, cleo, other = world.join(ana, "ben"), world.join(ana, "cleo"), world.device("other")
        ana.start()
        for laptop, joiner, folder in ((ben, other, ben.folder), (cleo, cleo, cleo.folder / "again")):
            laptop.write("story.txt~", b"a draft\n")
            rig.expect(laptop.attempt("travel")[0] == 1, "set-up: the first journey leaves nothing")
            joiner.do("join", ana.field("invite", "invite", ana.folder), folder)
            joiner.do("sync")
            status = laptop.attempt("travel", laptop.folder, "--delete-unsynced", "--force")[0]
            rig.expect(
                status == 1 and (folder / "story.txt").exists(), f"{laptop.name}: it exits {status}, and leaves {sorted(laptop.tree())}"
            )
            joiner.do("sync")
        return "both spaces are whole"
