"""The copy of a project stalls before its rule file has come, and `cranny sync` runs meanwhile. Later, `rm -r` stalls right after that file.

No wait is long enough for either, so a file that those rules name is sent.

Right: `sync` and `status` name each such file, and no other. CONTROL=1 syncs only after the copy.
"""

import rig
from rig import CONTROL, expect


def warnings(device: rig.Device) -> list[str]:
    return [" ".join(device.attempt(verb)[1][0]["warnings"]) for verb in ("sync", "status")]


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write("project/his.log", b"his own\n")
        ben.do("sync")
        ana.write("project/sources.txt", b"the mayor's driver\n")
        ana.write("project/story.txt", b"the story\n")
        if not CONTROL:
            ana.do("sync")
        ana.write("project/.crannyignore", b"sources.txt\n*.log\n")
        ana.write("project/calls.log", b"her calls\n")
        for said in warnings(ana):
            expect(("project/sources.txt" in said) != CONTROL, f"after the copy, Ana is told {said!r}")
            expect("story.txt" not in said and ".log" not in said, f"Ana is warned of other files: {said!r}")
        ben.do("sync")
        expect(("project/sources.txt" in ben.tree()) != CONTROL, f"Ben has {list(ben.tree())}")
        (ben.folder / "project/sources.txt").unlink(missing_ok=True)
        world.settle(ben, ana)
        expect(not any(warnings(ana)), "the warning outlasts the file's deletion")

        (ana.folder / "project/.crannyignore").unlink()
        for said in warnings(ana):
            expect("project/calls.log" in said and "story.txt" not in said, f"after the rules' deletion, Ana is told {said!r}")
        return "each file that got out is named"
