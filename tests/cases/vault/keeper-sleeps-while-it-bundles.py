"""A keeper is suspended as it puts a bundle. Another admin revokes two devices meanwhile. The keeper wakes, and the files are
bundled again and vaulted. No device has a copy of them.

Right: after each `done` the live keys gain nothing, and a new device gets every file. CONTROL=1 restarts the keeper instead.
"""

import rig
from bundles import save_notes, small_blobs
from folders import found, join
from stops import Stolen, bring_back, expect_files, freeze_at, join_keeper
from vaults import lend
from world import World, thread


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores)
        ana.start()
        keeper = join_keeper(world, ana, "keeper", "1h")
        first, second, third, _, _ = (join(world, ana, name, [], ["--names-only"]) for name in ("first", "second", "third", "ben", "dee"))
        files = save_notes(ana)
        ana.do("evict", ana.folder)
        ana.kill()

        frozen = freeze_at(keeper, lambda method, name, body: method == "PUT" and len(body) > 100_000)
        thread(lambda: keeper.attempt("role", keeper.folder, "ben", "read-only"))  # any change of keys, after which it bundles
        rig.expect(frozen.wait(120), "setting up: nothing is bundled")
        ana.start()
        stolen = [Stolen(first), Stolen(second)]
        stolen[0].is_done(ana, 45)
        bring_back(keeper, restarts=rig.CONTROL)
        for it in stolen:
            it.expect_done(ana)

        ana.do("role", ana.folder, "dee", "read-only")
        rig.wait_until(lambda: rig.after(1) and small_blobs(world) < 20, 150, "setting up: nothing is bundled again")
        lend(world, keeper)
        rig.wait_until(lambda: rig.after(1) and keeper.do("status")[0]["vaulted_bytes"], 120, "setting up: nothing is vaulted")
        Stolen(third).expect_done(ana)
        expect_files(ana, files)
    return f"three revocations leave nothing, and all {len(files)} files remain"
