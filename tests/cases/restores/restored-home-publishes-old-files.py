"""A home that is restored from a backup, beside a folder that is not, undoes colleagues' later work.

Ana's system disk, with her Cranny home, is restored; her folder is on another drive, and she edits
nothing. While she was away Ben deleted a file, and took a name out of `story.txt`. Her next `sync`
exits 0, having published her untouched old copies as new work: the deleted file is back, and the name
is merged into the story again, on every device. Right: "nothing old is published".
CONTROL=1 leaves the home as it is.
"""

import shutil
import subprocess

import rig
from rig import CONTROL


def story(source: str) -> bytes:
    return f"The harbour is closed.\n\nIt is the third time.\n\nSo says {source}.\n".encode()


def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ana.write("story.txt", story("a source"))
        world.settle(ana, ben)
        subprocess.run(["cp", "-a", ana.home, f"{ana.home}.backup"], check=True)

        ben.write("story.txt", story("Jo Marsh"))
        ben.do("sync")
        ben.write("story.txt", story("Jo Marsh, a pilot"))
        ben.write("retracted.txt", b"a rumour\n")
        world.settle(ben, ana)
        ben.write("story.txt", story("a source"))
        (ben.folder / "retracted.txt").unlink()
        ben.do("sync")
        wanted = ben.tree()

        if not CONTROL:
            shutil.rmtree(ana.home)
            subprocess.run(["cp", "-a", f"{ana.home}.backup", ana.home], check=True)
        status, _ = ana.attempt("sync")
        world.settle(ben, ana)
        figure = f"ana's `sync` exits {status}; ben had {wanted}, and now has {ben.tree()}"
        rig.expect(ben.tree() == wanted, figure)
        return figure


rig.bar(check)
