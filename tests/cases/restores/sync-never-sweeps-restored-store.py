"""With no daemon, `done` is never withdrawn after a store is restored from a backup, and nothing sweeps it.

The admin uses `sync` alone. After `done`, one store of three is out, which a `sync` sees, and comes back from
a backup. Stores are to be looked at "when the store comes back, hourly", but only `cranny run` ever does so.
However often the admin syncs, `status` and `revoke` say `done` while the laptop's live keys open the old
documents. Exits 0 if they open none, or if `done` is withdrawn. CONTROL=1: the admin also has `run` going.
"""

import time

import rig
from rig import CONTROL
from spaces import create, let_in, machine, states
from world import Device, World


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

        if CONTROL:
            desk.start()
        store.fail("refuse")
        desk.attempt("sync", timeout=10)
        store.heal(backup)
        for number in range(8):
            (desk.root / f"news/{number}.txt").write_text("more work")
            report = desk.do("sync")[0]
            time.sleep(5)
        said = states(desk.attempt("revoke", "laptop", "--since", "now")[1])[-1]
        documents = thief.crack(laptop.home, "--keys", thief.root / "keys")["documents"]
        figure = (
            f"after 8 syncs in 40 s, revoke says {said}, status warns of {report['warnings']}, and the thief opens {documents} documents"
        )
        rig.expect(said != "done" or not documents, figure)
        return figure


rig.bar(check)
