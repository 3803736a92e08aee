"""`follow` of a path that the ignore rules leave out says that it is kept, and fetches nothing.

Right: it exits 1 and names the rules, and works once the rule is gone.
"""

import rig


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ben = world.join(ana, "ben")
        ben.write(".crannyignore", b"tapes/\n*.wav\n")
        ana.write("tapes/mayor.txt", b"a transcript\n")
        ana.write("mayor.wav", b"a recording\n")
        ana.do("sync")
        for path in ("tapes", "tapes/mayor.txt", "mayor.wav"):
            status = ben.attempt("follow", ben.folder / path)[0]
            rig.expect(status == 1 and ".crannyignore" in ben.stderr, f"`follow {path}` exits {status}: {ben.stderr}")
        (ben.folder / ".crannyignore").unlink()
        ben.do("follow", ben.folder / "tapes")
        rig.expect("tapes/mayor.txt" in ben.tree(), "nothing is fetched once the rule is gone")
        return "it names the rules"
