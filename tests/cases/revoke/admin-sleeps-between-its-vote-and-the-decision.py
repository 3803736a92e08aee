"""Two admins revoke at once, in a space that is large enough for a ballot to wait only once. One is suspended as soon as it has
accepted its own record, and wakes after the other's `done`. The stores are as stale as they may be, and a writer keeps saving.

Right: after each `done` the live keys gain nothing, and a new device gets every file that was saved. CONTROL=1 restarts the admin.
"""

import itertools
import os
import threading
import time
from collections.abc import Callable

import rig
from folders import join, put
from stops import Stolen, bring_back, expect_files
from world import Connection, Device, Store, World, thread


def start_and_freeze_at_second_vote(admin: Device, is_armed: threading.Event, has_voted: threading.Event) -> None:
    admin.env["CRANNY_LOG"] = "1"
    admin.daemon = admin.command("run")
    votes = (line for line in rig.present(admin.daemon.stdout) if b"voted" in line and is_armed.is_set())

    def listen() -> None:
        for count, _ in enumerate(votes, 1):
            has_voted.set()
            if count == 2:
                admin.freeze()

    thread(listen)


def hold_puts(device: Device) -> Callable[[], None]:
    """Holds up a device's puts, until what this returns is called in the stores' loop."""
    serve = Connection.serve
    held: list[Callable[[], None]] = []

    def hold(door: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float, /) -> None:
        if Connection.serve is hold and (door.who, method) == (device.name, "PUT"):
            held.append(lambda: serve(door, store, asked, method, name, body, delay))
        else:
            serve(door, store, asked, method, name, body, delay)

    def release() -> None:
        Connection.serve = serve
        for request in held:
            request()

    Connection.serve = hold
    return release


def keep_saving(writer: Device, files: dict[str, bytes], is_over: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not is_over.wait(0.2), itertools.count()):
        put(writer, name := f"note{number}", data := os.urandom(900))
        if writer.attempt("sync")[0] == 0:
            files[name] = data


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 1.0)
        ben = join(world, ana, "ben", ["--admin"], ["--names-only"])
        writer, first, second, *_ = [join(world, ana, f"laptop{number}", [], ["--names-only"]) for number in range(18)]
        world.degrade(0.004, 0.9, worst=True)
        files: dict[str, bytes] = {}
        is_armed, has_voted, is_over = threading.Event(), threading.Event(), threading.Event()
        start_and_freeze_at_second_vote(ben, is_armed, has_voted)
        writer.start()
        saving = thread(keep_saving, writer, files, is_over)
        ana.do("role", ana.folder, "laptop9", "read-only")
        time.sleep(12)  # until Ana has waived her lead

        bens, anas = Stolen(first), Stolen(second)
        release = hold_puts(ana)  # or she may decide for Ben before he has accepted anything
        is_armed.set()
        thread(ben.revoke, first)
        rig.expect(has_voted.wait(120), "setting up: Ben does not vote")
        thread(ana.revoke, second)
        rig.wait_until(lambda: ben.frozen, 120, "setting up: Ben accepts no record")
        world.in_loop(release)
        anas.expect_done(ana)
        is_armed.clear()
        bring_back(ben, restarts=rig.CONTROL)
        bens.expect_done(ben)
        is_over.set()
        saving.join()
        rig.expect(files, "setting up: nothing is saved")
        expect_files(ana, files)
    return f"two revocations leave nothing, and all {len(files)} files remain"
