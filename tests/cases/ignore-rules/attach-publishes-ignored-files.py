"""`mv OLD/* NEW` leaves `.crannyignore` behind, and `attach` then sends the ignored files to everyone.

Right: an ignored path is never sent, until its user drops the rules.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"sources/\n")
        ana.write("sources/names.txt", b"a source's name\n")
        ana.write("story.txt", b"a story\n")
        world.settle(ana, ben)
        old, ana.folder = ana.folder, ana.folder.with_name("new")
        ana.folder.mkdir()
        for name in ("sources", "story.txt"):
            (old / name).rename(ana.folder / name)
        ana.do("attach", ana.folder, "--from", old)
        world.settle(ana, ben)
        rig.expect(sorted(ben.tree()) == ["story.txt"], f"ben has {sorted(ben.tree())}")
        (ana.folder / ".crannyignore").unlink()
        world.settle(ana, ben)
        rig.expect("sources/names.txt" in ben.tree(), "the rules cannot be dropped")
        return "the rules came along"
