"""`revoke --member` says `done` and leaves a device of that member in, where the member goes by another name.

Ben typed `ben` at his laptop's `init`, and `Ben Okafor` at his phone's. A member goes by what their first
device in a space gave, so he is `ben` in the newsroom (laptop, phone) and `Ben Okafor` in the archive (phone,
tablet). `revoke --member ben` finds the phone in the archive, revokes it and says `done`. The tablet has that
very member's id, stays in with no warning, and fetches what is saved afterwards.

Exits 0 if the tablet gets nothing after `done`, or if `revoke` does not say `done`.
With CONTROL=1 Ben typed one name on all.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        ana = machine(world, "ana", "desk", "ana")
        laptop = machine(world, "laptop", "laptop", "ben")
        phone = machine(world, "phone", "phone", "ben" if CONTROL else "Ben Okafor")
        tablet = machine(world, "tablet", "tablet", "ben")
        for space, first, second in (("newsroom", laptop, phone), ("archive", phone, tablet)):
            create(ana, space)
            let_in(ana, first, space)
            let_in(first, second, space, "--mine", admin=ana)
        time.sleep(2)
        ana.do("sync")

        status, lines, _ = ana.attempt("revoke", "--member", "ben", "--since", "now")
        (ana.root / "archive" / "after.txt").write_text("saved after Ben was removed\n")
        ana.do("sync")
        tablet.attempt("sync")
        has_it = (tablet.root / "archive" / "after.txt").exists()
        figure = (
            f"`revoke` exits {status} with {states(lines)}; the archive has {roster(ana, 'archive')}; the tablet got a later file: {has_it}"
        )
        rig.expect(not (has_it and "done" in states(lines)), figure)
        return figure


rig.bar(check)
