"""`revoke` says `done` without looking at a store that was restored before the revocation began.

A phone is revoked, which moves everything and empties the first epoch. One store then goes back to a backup from
before that. Later the laptop is lost too. Its revocation empties only the second epoch, and asks no store for the first
one's marker. So it says `done` while the laptop's live keys open the documents that came back. A `store remove` in
place of the first revocation does the same.

Right: a new `done` rests on a look at the stores, so the keys open nothing. CONTROL=1 runs `sync` before `revoke`.
"""

import os

import rig
from folders import found, join, put
from rig import CONTROL
from spaces import states
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk, thief = found(world, "desk", world.stores), Device(world, "thief")
        put(desk, "sources", os.urandom(300_000))
        desk.do("sync")
        join(world, desk, "phone")
        laptop = join(world, desk, "laptop", options=["--names-only"])
        laptop.do("sync")
        backup = world.stores[0].disk()
        desk.do("revoke", "phone", "--since", "now")
        laptop.do("sync")
        world.stores[0].heal(backup)
        if CONTROL:
            desk.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        said = states(desk.attempt("revoke", "laptop", "--since", "now")[1])[-1]
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"revoke says {said}, and the thief opens {documents} documents"
        rig.expect(said != "done" or not documents, figure)
        return figure
