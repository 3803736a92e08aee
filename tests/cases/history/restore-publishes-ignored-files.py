"""While a folder is being restored beside `run`, ignored files that come back before `.crannyignore` are sent to everyone.

Ana keeps `sources/` to herself. Her folder is lost, and she restores it. The backup program writes the marker, then
`sources/`, and the rules last. `run` knows that the folder is a copy whose files may be yet to come, and its index has the
rules, but it goes on as if there were none.

Right: an ignored path is never sent.
CONTROL=1: the rules come back first.
"""

import shutil

import rig
from disks import run
from rig import CONTROL


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write(".crannyignore", b"sources/\n")
        ana.write("sources/names.txt", b"a source's name\n")
        ana.write("story.txt", b"a story\n")
        world.settle(ana, ben)
        backup = world.root / "backup"
        run("cp", "-a", ana.folder, backup)

        ana.start()
        ana.do("sync")
        ana.folder.rename(world.root / "lost")
        shutil.rmtree(world.root / "lost")
        ana.folder.mkdir()
        for name in (".cranny", *((".crannyignore", "sources") if CONTROL else ("sources", ".crannyignore")), "story.txt"):
            run("cp", "-a", backup / name, ana.folder)
            rig.after(8)
        world.settle(ana, ben)
        figure = f"ben has {sorted(ben.tree())}"
        rig.expect(sorted(ben.tree()) == ["story.txt"], figure)
        return figure
