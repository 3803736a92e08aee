"""A laptop's lid closes during `check --repair`. A keeper bundles the small files and revokes two devices, so no later `done` asks
for the files' own names. The laptop wakes and finishes its repair. It repairs again once a store has lost the bundle.

Right: after each `done` the live keys gain nothing, and a new device gets every file. CONTROL=1 ends the check instead of waking it.
"""

import rig
from bundles import BLOB, FILES, save_notes, small_blobs
from folders import found, join
from stops import Stolen, expect_files, freeze_at, join_keeper
from world import World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        keeper = join_keeper(world, ana, "keeper", "1h")
        laptop, first, second, third, _ = (join(world, ana, name) for name in ("laptop", "first", "second", "third", "ben"))
        files = save_notes(ana)
        ana.kill()
        laptop.do("sync")

        blobs = {name for name, state in world.stores[0].disk().items() if state.size in BLOB}
        frozen = freeze_at(laptop, lambda method, name, body: method == "GET" and name in blobs, FILES)
        repair = thread(lambda: laptop.attempt("check", "--repair", laptop.folder, timeout=600))
        rig.expect(frozen.wait(60), "setting up: nothing is checked")
        keeper.do("role", keeper.folder, "ben", "read-only")  # any change of keys, after which it bundles
        rig.wait_until(lambda: rig.after(1) and small_blobs(world) < 20, 120, "setting up: nothing is bundled")
        for device in (first, second):
            Stolen(device).expect_done(keeper)

        stolen = Stolen(third)
        if rig.CONTROL:
            laptop.kill()
        laptop.thaw()
        repair.join()
        world.stores[1].heal({name: state for name, state in world.stores[1].disk().items() if state.size < 50_000})
        laptop.attempt("check", "--repair", laptop.folder, timeout=120)
        stolen.expect_done(keeper)
        expect_files(keeper, files)
    return f"three revocations leave nothing, and all {len(files)} files remain"
