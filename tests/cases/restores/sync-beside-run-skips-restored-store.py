"""Beside `cranny run`, an admin's `sync` does not look at a restored store, so `done` stays false for up to an hour.

After `done`, one store of three is rolled back to a snapshot, too quickly for any request to fail. The admin runs
`sync`, which is said to sweep such a store. With a daemon that is left to its hourly look. `sync` exits 0 with no
warning, `revoke` says `done`, and the laptop's live keys open the old documents. A wiped store is not refilled either.

Right: `sync` does the same with or without `run`, so the keys open nothing, or `done` is withdrawn.
CONTROL=1 stops `run` before the `sync`.
"""

import time

import rig
from folders import stop
from rig import CONTROL
from spaces import create, let_in, machine, states
from world import Device, World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        thief, store = Device(world, "thief"), world.stores[0]
        create(desk, "news")
        (desk.root / "news/sources.txt").write_text("the sources")
        let_in(desk, laptop, "news")
        desk.do("sync")
        thief.crack(laptop.home, "--keys-only", "--save-keys", thief.root / "keys")
        backup = store.disk()
        desk.do("revoke", "laptop", "--since", "now")
        rig.expect(not thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"], "`done` was false at once")

        desk.start()
        time.sleep(40)  # well past the daemon's first look, at 10 s
        if CONTROL:
            stop(desk)
        store.heal(backup)
        reports = [desk.do("sync")[0] for _ in range(3)]
        said = states(desk.attempt("revoke", "laptop", "--since", "now")[1])[-1]
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = f"after 3 syncs, revoke says {said}, the warnings are {reports[-1]['warnings']}, and the thief opens {documents} documents"
        rig.expect(said != "done" or not documents, figure)
        return figure
