"""One of two keepers is lost, so the other empties the vault. It stops as it deletes the places, and a device that has borrowed
is revoked meanwhile. The keeper is then killed and restarted. The stores are stale, and no device has the files.

Right: after each `done` the live keys gain nothing, and a new device gets every file. CONTROL=1 wakes the keeper instead.
"""

import os

import rig
from folders import join, put
from stops import Stolen, bring_back, expect_files, freeze_at, join_keeper
from world import World, thread

PHOTOS, SIZE = 14, 300_000


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 1.0)
        world.degrade(0.004, 0.9, worst=False)
        keeper, lost = (join_keeper(world, ana, name, "1s") for name in ("keeper", "lost"))
        first, borrower = (join(world, ana, name, [], ["--names-only"]) for name in ("first", "borrower"))
        files = {f"photo{number}": os.urandom(SIZE) for number in range(PHOTOS)}
        for name, data in files.items():
            put(ana, name, data)
            ana.do("sync")
        ana.do("evict", ana.folder)
        rig.wait_until(lambda: rig.after(1) and keeper.do("status")[0]["vaulted_bytes"] >= PHOTOS * SIZE, 180, "setting up: no vault")
        Stolen(first).expect_done(ana)  # which deletes the common copies
        borrower.do("sync")
        borrower.do("get", borrower.folder / "photo3")

        places = {name for name, state in world.stores[0].disk().items() if state.size > 100_000}
        stolen = [Stolen(borrower), Stolen(lost)]
        lost.kill()
        frozen = freeze_at(keeper, lambda method, name, body: method == "DELETE" and name in places, PHOTOS)
        thread(ana.revoke, lost, 30)
        rig.expect(frozen.wait(120), "setting up: nothing is emptied")
        for it in stolen:
            it.is_done(ana, 15)
        bring_back(keeper, restarts=not rig.CONTROL)
        for it in stolen:
            it.expect_done(ana)
        expect_files(ana, files)
    return f"three revocations leave nothing, and all {len(files)} files remain"
