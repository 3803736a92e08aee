"""Going back to an earlier version of a file makes that file vanish on every device.

Ana and Ben once clashed on `story.txt`, and settled it as the documents say, by renaming the conflict
copy to `sidebar.txt`. Later `story.txt` is taken back to its first version with `cranny restore`
(undoing the edit by hand does the same). Cranny then "merges" the two files, whose bytes differ:
`story.txt` is removed everywhere, and `restore` says "The space has no document at story.txt".
Right: `story.txt` holds the first version, and `sidebar.txt` stays as it is.
CONTROL=1 settles the conflict by copying the conflict copy and deleting it, not by renaming it.
"""

import rig
from rig import CONTROL

FIRST = b"the first draft\n"


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", FIRST)
        world.settle(ana, ben)
        first = ana.field("version", "history", ana.folder / "story.txt")
        ana.write("story.txt", b"ana's draft\n")
        ben.write("story.txt", b"ben's other draft\n")
        world.settle(ana, ben)
        (copy,) = [path for path in ana.tree() if path != "story.txt"]
        other = ana.tree()[copy]
        if CONTROL:
            ana.write("sidebar.txt", other)
            (ana.folder / copy).unlink()
        else:
            (ana.folder / copy).rename(ana.folder / "sidebar.txt")
        world.settle(ana, ben)
        rig.expect(sorted(ben.tree()) == ["sidebar.txt", "story.txt"], f"the conflict is not settled: {ben.tree()}")

        status, _ = ana.attempt("restore", ana.folder / "story.txt", "--version", first)
        said = ana.stderr.strip().split("\n")[0]
        world.settle(ana, ben)
        figure = f"`restore` exits {status} {said!r}; ana has {ana.tree()}; ben has {ben.tree()}"
        rig.expect(ana.tree() == ben.tree() == {"story.txt": FIRST, "sidebar.txt": other}, figure)
        return figure


rig.bar(check)
