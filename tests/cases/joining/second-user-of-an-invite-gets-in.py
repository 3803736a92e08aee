"""An invite lets in whoever used it last before the inviter's next sync, and shuts out the one who used it first.

Cy uses the invite while Ana's device is off, and is told "The request stands". Someone else who has seen the code uses it later.

Right: "Whoever uses it first gets in."
CONTROL=1: Ana syncs between the two.
"""

import rig
from rig import CONTROL, NOT_FINISHED


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        ana.write("sources.txt", b"the source's name")
        ana.do("sync")
        invite = ana.field("invite", "invite", ana.folder)
        cy, stranger = world.device("cy"), world.device("stranger")
        status, _ = cy.attempt("join", invite, cy.folder, "--timeout", "15s")
        rig.expect(status == NOT_FINISHED, f"set-up: `join` exits {status}")
        if CONTROL:
            ana.do("sync")
        stranger.attempt("join", invite, stranger.folder, "--timeout", "15s")
        for device in (ana, cy, stranger) * 2:
            device.attempt("sync", "--timeout", "30s")
        figure = f"the first user has {sorted(cy.tree())}, and the second {sorted(stranger.tree())}"
        rig.expect(cy.tree() and not stranger.tree(), figure)
        return figure
