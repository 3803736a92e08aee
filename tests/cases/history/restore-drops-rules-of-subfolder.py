"""Ana's folder comes back from a backup that left out the rule file of a subfolder, and she attaches it.

Right: the rules are put back, as those at the top are, and what they named stays private.
"""

import shutil

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story/.crannyignore", b"sources/\n")
        ana.write("story/sources/names.txt", b"private")
        ana.write("story/draft.txt", b"for all")
        world.settle(ana, ben)
        shutil.copytree(ana.folder, world.root / "backup", ignore=shutil.ignore_patterns(".crannyignore"))
        shutil.rmtree(ana.folder)
        (world.root / "backup").rename(ana.folder)
        ana.do("attach", ana.folder)
        world.settle(ana, ben)
        rig.expect(list(ben.tree()) == ["story/draft.txt"], f"Ben has {list(ben.tree())}")
        return "the rules came back"
