"""`check` and `check --repair` exit 0 over a document that no store has, whenever a move is owed.

The stores have lost a file's content, and `check` says so. Then an admin revokes a device with `--until cut-off` and
goes offline. From then on `check` on a member counts no bad copy and exits 0, and `check --repair` on the device that
holds the file stores nothing and exits 0. Right is any exit status but 0, unless the file can really be fetched.
CONTROL=1 leaves the revocation out.
"""

import os

import rig
from folders import found, join, put
from rig import CONTROL
from world import World


def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ben, cy = join(world, ana, "ben"), join(world, ana, "cy", options=["--names-only"])
        join(world, ana, "dee")
        put(ben, "interview.bin", os.urandom(300_000))
        ben.do("sync")
        cy.do("sync")
        for store in world.stores:
            store.heal({name: it for name, it in store.disk().items() if it.size < 200_000})
        rig.expect(cy.attempt("check", cy.folder)[0] == 1, "the set-up failed: check sees no loss to begin with")
        if not CONTROL:
            ana.do("revoke", "dee", "--since", "now", "--until", "cut-off")
        wrong = []
        for device, options in ((cy, []), (ben, ["--repair"])):
            status, lines, _ = device.attempt("check", *options, device.folder, timeout=30)
            stored = any(it.size >= 200_000 for store in world.stores for it in store.disk().values())
            print(f"{device.name}: check {options} exits {status}: {lines}; a store has the content: {stored}")
            if status == 0 and not stored:
                wrong.append(" ".join(["check", *options]))
        rig.expect(not wrong, f"exit 0 while no store has interview.bin: {wrong}")
        return "no check passed over the lost file"


rig.bar(check)
