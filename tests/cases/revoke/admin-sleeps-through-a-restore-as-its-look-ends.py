"""An admin is suspended while its look waits for one last answer. Two stores that have answered go back meanwhile: one to just
before this revocation, and one to before an earlier one.

Right: after `done` the live keys gain nothing, and a new device gets every file. CONTROL=1: no store goes back.
"""

import time
from collections.abc import Callable
from unittest import mock

import rig
from copies import blobs, save_photos
from folders import join, settle, stop
from stops import Stolen, expect_files
from world import Connection, Store, World, thread

SLEEP_S = 45  # a restore that long before `done` must be noticed


@rig.bar
def check() -> str:
    with World(5) as world:
        ana = world.found("ana", 3)
        stop(ana)
        (recent, older), slow = (it for it in world.stores if it not in world.homes), world.homes[0]
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        phone, laptop = (join(world, ana, name, options=["--names-only"]) for name in ("phone", "laptop"))
        files: dict[str, bytes] = {}
        while not blobs(older):
            files |= save_photos(ana, 1, f"photo-{len(files)}")
        backups = {older: older.disk()}
        # Ana would soon look again at an epoch that she has emptied herself.
        rig.expect(ben.revoke(phone)[0] == 0, "setting up: the first revocation fails")
        settle(ana, ben)
        while not blobs(recent) - blobs(slow):
            files |= save_photos(ana, 1, f"photo-{len(files)}")
        ana.do("evict", ana.folder)
        stolen, backups[recent], unasked = Stolen(laptop), recent.disk(), blobs(recent)
        markers = {name for name in backups[recent] if all(name in it.disk() for it in world.stores)} - unasked  # and counts
        last = min(unasked - blobs(slow))  # whose absence there says nothing of a restore

        serve, is_looking, is_slow = Connection.serve, False, True
        held: list[Callable[[], None]] = []

        def serve_slowly(door: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            nonlocal is_looking
            if store is recent and method == "DELETE" and name in markers:
                is_looking = True
                unasked.add(name)
            elif is_looking and store is recent and method == "GET":
                unasked.discard(name)
            if is_looking and is_slow and (store, method, name) == (slow, "GET", last):
                held.append(lambda: serve(door, store, asked, method, name, body, delay))
            else:
                serve(door, store, asked, method, name, body, delay)

        def sleep_through_the_restores() -> None:
            nonlocal is_slow
            rig.wait_until(lambda: held and not unasked and rig.after(1), 240, "setting up: there is no look")
            ana.freeze()
            is_slow = False
            world.in_loop(lambda: [answer() for answer in held])
            for store, backup in backups.items():
                store.heal(None if rig.CONTROL else backup)
            time.sleep(SLEEP_S)
            ana.thaw()

        with mock.patch.object(Connection, "serve", serve_slowly):
            thread(sleep_through_the_restores)
            rig.expect(stolen.is_done(ana, 400), "`done` does not come")
        rig.expect(not is_slow, "setting up: the admin does not sleep")
        expect_files(ana, files)
    return f"the revocation leaves nothing, and all {len(files)} files remain"
