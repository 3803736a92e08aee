"""Ben copies a project that has its own `.crannyignore` into his mount. `cp` is refused that one file, and copies the rest.

Right: the file that it ignores stays here, also after a restart and a rename. `sync` says what is missing, and the rest is saved once
the rules are in the space's folder. CONTROL=1 puts them there at once.
"""

import subprocess

import rig
from folders import put, tree
from mounts import mounted, need_fuse, restart
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (project := world.root / "project").mkdir()
            for name, text in (".crannyignore", "sources.txt\n"), ("sources.txt", "the driver"), ("story.txt", "the story"):
                (project / name).write_text(text)
            subprocess.run(["cp", "-r", project, place], capture_output=True)
            name = "project"
            if not CONTROL:
                ben.do("sync")
                restart(ben, place)
                (place / name).rename(place / (name := "renamed"))
                said = ben.do("sync")
                ana.do("sync")
                expect(not any("sources" in path for path in tree(ana)), f"Ana has {list(tree(ana))}")
                expect(".crannyignore" in str(said) and "story.txt" in str(said), f"`sync` gives {said}")
            put(ben, f"{name}/.crannyignore", b"sources.txt\n")
            for device in (ben, ana) * 2:
                device.do("sync")
            expect(tree(ana) == {f"{name}/story.txt": b"the story"}, f"Ana has {list(tree(ana))}")
            return "the ignored file stays"
