"""Ana restores an old version of a file that her rules ignore.

`restore` exits 1, says only that the rules leave the file out, and her copy stays. Everyone else's has gone back.
Right: it changes nothing, or says that it has restored the file.
CONTROL=1 leaves the rule out.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        for text in (b"old\n", b"newer\n"):
            ana.write("rota.txt", text)
            world.settle(ana, ben)
        version = ana.do("history", ana.folder / "rota.txt")[-1]["version"]
        if not rig.CONTROL:
            ana.write(".crannyignore", b"rota.txt\n")
        _, lines = ana.attempt("restore", ana.folder / "rota.txt", "--version", version)
        ben.do("sync")
        is_said = any(line.get("change") == "restored" for line in lines)
        rig.expect(is_said == (ben.tree()["rota.txt"] == b"old\n"), f"Ben's file has gone back, and Ana is told {ana.stderr!r}")
        return "`restore` says what it did"
