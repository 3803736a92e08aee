"""A device that waits for a traveller's check-ins is locked, and so will not use her card.

Right: `lock` warns of that, though not for a card that has no check-ins, and so does `status`.
"""

from rig import Rig, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig:
        card, editor = rig.found("laptop").field("card", "card", "new"), rig.device("editor")
        editor.start()
        wait_until((editor.home / "socket").exists, 30, "setting up: `run` does not start")
        for options in [], ["--check-in", "12h"]:
            editor.do("unlock")
            editor.do("card", "hold", card, *options)
            editor.do("lock")
            expect(editor.stderr.count("1 held card are NOT WATCHED") == bool(options), f"with {options}, `lock` says {editor.stderr!r}")
        editor.attempt("status")
        expect("no check-ins are watched" in editor.stderr, f"`status` says {editor.stderr!r}")
        return "both say so"
