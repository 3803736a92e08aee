"""`revoke` says `done`, and the same device then lets its target into another space, for good.

The laptop is in one space, and has asked to join a second with an ordinary invite. It is lost before
the inviter has synced. The inviter revokes it, naming no space. Its request to join is still answered,
in the inviter's own role. Exits 0 if the laptop gets no file after `done`.
CONTROL=1: the laptop has been let in before it is lost.
"""

import rig
from offers import second_space
from rig import CONTROL


def check() -> str:
    with rig.Rig() as world:
        desktop = world.found("desktop")
        laptop = world.join(desktop, "laptop")
        sources, there = second_space(world, desktop, "sources"), laptop.folder.parent / "sources"
        (sources / "names.txt").write_text("who told us")
        desktop.do("sync")
        laptop.attempt("join", desktop.field("invite", "invite", sources, "--mine"), there, "--timeout", "2s")
        if CONTROL:
            desktop.do("sync")
        states = [line.get("state") for line in desktop.do("revoke", "laptop", "--since", "now")]
        rig.expect("done" in states, f"the revocation reached only {states}")
        desktop.attempt("sync")
        laptop.attempt("sync", "--timeout", "15s")
        roles = [line["role"] for line in desktop.do("devices", sources) if line["device"] == "laptop" and line["state"] == "active"]
        figure = f"after `done` the laptop fetched names.txt: {(there / 'names.txt').exists()}; it is active there as {roles}"
        rig.expect(not (there / "names.txt").exists() and not roles, figure)
        return figure


rig.bar(check)
