"""Ben copies a project's files into a folder of his mount that he has not just made. `cp` is refused the `.crannyignore`, and copies the rest.

Right: the file that it ignores stays here. So it does at the top, which has other rules already. The rest is saved once he has copied
the rules to the space's folder. CONTROL=1 does that first too.
"""

import subprocess

import rig
from folders import put, settle, tree
from mounts import agree, mounted, need_fuse
from rig import CONTROL, expect
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            put(ana, "project/plan.txt", b"the plan")
            agree(ben, place, ana)
            (project := world.root / "project").mkdir()
            for name, text in (".crannyignore", "sources.txt\n"), ("sources.txt", "SECRET"), ("story.txt", "the story"):
                (project / name).write_text(text)
            if CONTROL:
                put(ben, "project/.crannyignore", b"sources.txt\n")
                ben.do("sync")
            subprocess.run(["cp", "-r", f"{project}/.", place / "project"], capture_output=True)
            settle(ben, ana)
            put(ben, ".crannyignore", b"*.wav\n")
            ben.do("sync")
            subprocess.run(["cp", "-r", f"{project}/.", place], capture_output=True)
            settle(ben, ana)
            expect(b"SECRET" not in tree(ana).values(), f"Ana has {tree(ana)}")
            put(ben, "project/.crannyignore", b"sources.txt\n")
            put(ben, ".crannyignore", b"*.wav\n/sources.txt\n")
            settle(ben, ana)
            expect(sorted(tree(ana)) == ["project/plan.txt", "project/story.txt", "story.txt"], f"with the rules, Ana has {tree(ana)}")
            return "the ignored file stays"
