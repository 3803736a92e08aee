"""`recover` says "is restored" and exits 0 although a file could not be fetched. `attach` and `follow` do the same.

`sync` exits 1 or 75 in that state. Here the store has lost one file's content; a full disk has the
same effect. Exits 0 if no command exits 0 while the file is missing. CONTROL=1: nothing is lost.
"""

import os

import rig
from rig import CONTROL, Word


def check() -> str:
    with rig.Rig() as world:
        ana, spare = world.found("ana"), world.device("spare")
        ana.write("interview.wav", os.urandom(3_000_000))
        ana.do("sync")
        for name, value in world.store.objects().items():
            if len(value) > 200_000 and not CONTROL:
                del world.store.states[name]
        kit = world.root / "kit.txt"
        kit.write_text(ana.kit)
        wrong = []
        commands: dict[str, list[Word]] = {"recover": ["--kit-file", kit], "follow": [], "attach": []}
        for verb, options in commands.items():
            if spare.attempt(verb, spare.folder, *options)[0] == 0 and "interview.wav" not in spare.tree():
                wrong.append(verb)
        figure = f"exit 0 with the file missing: {wrong}; sync exits {spare.attempt('sync')[0]}"
        rig.expect(not wrong, figure)
        return figure


rig.bar(check)
