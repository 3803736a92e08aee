"""Ana takes a name out of a report and shares it. Ben has saved another edit, which she has not fetched.

`share` saves hers, and the two clash. Half of the time Ben's gets the name, and the link gives his, with the source in it.
Right: the link gives what Ana had at that path, or `share` refuses.
CONTROL=1 leaves Ben's edit out.
"""

import rig

# Chance decides which side gets the name.
TRIES = 20


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana, opened = world.found("ana"), world.root / "opened"
        ben, outsider = world.join(ana, "ben"), world.device("outsider", init=False)
        names = [f"report-{number}.rtf" for number in range(TRIES)]
        for name in names:
            ana.write(name, b"It was rigged, says the deputy mayor.\n")
        world.settle(ana, ben)
        for name in names:
            if not rig.CONTROL:
                ben.write(name, b"It was rigged, said the deputy mayor.\n")
                ben.do("sync")
            ana.write(name, b"It was rigged, says a source.\n")
            status, lines = ana.attempt("share", ana.folder / name)
            if status == 0:
                outsider.do("open", lines[0]["link"], opened)
                rig.expect(b"deputy mayor" not in opened.read_bytes(), "the link gives Ben's side, with the name that Ana took out")
        return "no link gives Ben's side"
