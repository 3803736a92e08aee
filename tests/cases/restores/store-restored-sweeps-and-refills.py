"""After a revocation, one store gets an old photo back and loses a new one. Nothing else changes there, so no look shows it.

Right: `store restored` withdraws `done` while the store is out, names it, and then sweeps and refills it, with and without `run`.
"""

from copies import blobs, save_photos
from folders import found, join
from rig import bar, expect
from spaces import states
from world import World


def restore(is_running: bool) -> None:
    with World(3) as world:
        ana, store = found(world, "ana", world.stores), world.stores[0]
        dee, eve = join(world, ana, "dee"), join(world, ana, "eve")
        save_photos(ana, 3)
        backup, old = store.disk(), min(blobs(store))
        ana.revoke(dee)
        ana.do("sync")
        new = blobs(store)
        disk = {name: state for name, state in store.disk().items() if name != min(new)} | {old: backup[old]}
        if is_running:
            ana.start()
        status, _, text = eve.attempt("store", "restored", eve.folder, store.url)
        expect(status == 1 and "admin" in text, f"on a writer it exits {status}: {text}")

        store.fail("reset")
        status = ana.attempt("store", "restored", ana.folder, store.url, timeout=10)[0]
        _, lines, text = ana.revoke(dee, timeout=10)
        said = states(lines)[-1]
        expect(
            (status, said) == (75, "cut-off") and store.url in text,
            f"with the store out it exits {status}, and `revoke` says {said}: {text}",
        )

        store.heal(disk)
        lines = ana.do("store", "restored", ana.folder, store.url)
        expect({"url": store.url, "state": "restored"} in lines, f"it prints {lines}")
        expect(blobs(store) == new, f"the store has {len(blobs(store) - new)} old photos, and lacks {len(new - blobs(store))}")
        said = states(ana.revoke(dee, timeout=30)[1])[-1]
        expect(said == "done", f"afterwards `revoke` says {said}")


@bar
def check() -> str:
    for is_running in False, True:
        restore(is_running)
    return "`done` waited for the sweep"
