"""Two revocations whose moves overlap: a crew begins the second while the first one's admin has yet to make its look."""

import itertools
import os
import threading
from collections.abc import Callable, Container

from copies import try_kit
from folders import join, put, settle, stop
from rig import Line, after, expect, wait_until
from world import ABSENT, Connection, Device, Process, Store, World, thread

BLOBS = 210  # a move of under 200 blobs gets no crew
FILE_BYTES, MARKER_BYTES = 150_000, 300


class Overlap:
    """Ana revokes `first`, and Ben `second`. Ana's deletion of the oldest marker is held up until a case lets her go on.

    Only one home store holds it up. She repeats a request that has timed out only if its store has answered others since.
    """

    def __init__(self, world: World) -> None:
        self.world = world
        self.logs: dict[str, list[str]] = {}
        self.revokers: list[threading.Thread] = []
        self.hauls: list[Line] = []
        self.held: list[Callable[[], None]] = []
        self.slow_deletions: list[Callable[[], None]] = []
        self.is_marker_slow = self.is_ben_at_his_own_job = False
        self.watches: list[Callable[[str, str, str], None]] = []
        self.holds: Callable[[str, str, str], bool] = lambda who, method, name: False
        world.degrade(0.002, 1, worst=False)
        self.ana = world.found("ana", 1)
        stop(self.ana)
        # A store that is no home has only the marker so far, and what admins never delete.
        self.markers = {name for store in world.stores if store not in world.homes for name in store.disk()}
        self.ana.start()
        self.ben = join(world, self.ana, "ben", ["--admin"], ["--names-only"])
        self.crew = [join(world, self.ana, f"helper{number}", options=["--names-only"]) for number in range(3)]
        self.first, self.second = (join(world, self.ana, name, options=["--names-only"]) for name in ("first", "second"))
        stop(self.ana)
        self.intercept()
        self.files: dict[str, bytes] = {}
        self.save_photos()
        self.thief = Device(world, "thief")
        for lost in self.first, self.second:
            settle(lost)
            self.steal_keys(lost)
        expect(self.crack(self.first)["documents"] >= len(self.files), "setting up: the cracker reads nothing")
        # Only a device that has just saved hears of a move in time to help.
        for helper in self.crew:
            self.save(helper)
            helper.do("sync")

    def save(self, device: Device) -> None:
        path, data = f"photo-{len(self.files)}.jpg", os.urandom(FILE_BYTES)
        put(device, path, data)
        self.files[path] = data

    def save_photos(self) -> None:
        """Saves files a few at a time, so that they make many blobs, and leaves them to the stores alone."""
        writers = [self.ana, self.ben, *self.crew]
        for device in writers:
            self.start(device)
        while after(0.5) and len(self.blobs()) < BLOBS:
            for device in writers:
                self.save(device)
        for device in writers:
            device.do("sync")
            device.do("evict", device.folder)

    def intercept(self) -> None:
        serve = Connection.serve

        def held(door: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float, /) -> None:
            for watch in self.watches:
                watch(door.who, method, name)
            if (door.who, method) == ("ben", "DELETE") and self.is_later_marker(store, name):
                self.is_ben_at_his_own_job = True
            is_slow = self.is_marker_slow and method == "DELETE" and name in self.markers and store is self.world.homes[0]
            if is_slow and door.who == "ben" and not self.is_ben_at_his_own_job:
                door.transport.abort()  # He takes over Ana's job if his own is 13 s in coming.
            elif is_slow and door.who == "ana":
                self.slow_deletions.append(lambda: serve(door, store, asked, method, name, body, delay))
            elif self.holds(door.who, method, name):
                self.held.append(lambda: serve(door, store, asked, method, name, body, delay))
            else:
                serve(door, store, asked, method, name, body, delay)

        Connection.serve = held

    def is_later_marker(self, store: Store, name: str) -> bool:
        """Whether this is the marker of the keys that the first move leads to. Only the second job deletes it."""
        state = store.states.get(name, [ABSENT])[-1]
        return self.is_marker_slow and store not in self.world.homes and state.since > self.began and 0 < state.size <= MARKER_BYTES

    def start(self, device: Device) -> None:
        """Runs a device, and keeps its diagnostic log."""
        log = self.logs.setdefault(device.name, [])

        def read(daemon: Process) -> None:
            for line in daemon.stdout or []:
                log.append(line.decode(errors="replace").rstrip())

        device.env["CRANNY_LOG"] = "1"
        device.daemon = device.command("run")
        thread(read, device.daemon)
        wait_until(lambda: device.catalogue() is not None, 60, f"setting up: {device.name} does not start")

    def count(self, device: Device, words: str) -> int:
        return sum(words in line for line in self.logs[device.name])

    def wait_for(self, device: Device, words: str, times: int = 1) -> None:
        wait_until(lambda: self.count(device, words) >= times, 120, f"setting up: {device.name} does not log `{words}`")

    def steal_keys(self, lost: Device) -> None:
        self.thief.crack(lost.home, "--keys-only", "--save-keys", self.thief.root / lost.name)

    def crack(self, lost: Device) -> Line:
        return self.thief.crack(lost.home, "--keys", self.thief.root / lost.name)

    def revoke(self, admin: Device, lost: Device) -> None:
        """Asks in the background. The cracker runs as soon as that says `done`."""

        def ask() -> None:
            if admin.revoke(lost, timeout=300)[0] == 0:
                self.hauls.append(self.crack(lost) | {"lost": lost.name, "admin": admin.name})

        self.revokers.append(thread(ask))

    def begin_first(self) -> None:
        self.is_marker_slow, self.began = True, self.world.now()
        self.looks = self.at_deletion(["ana"], self.markers, 1, lambda: None)
        self.revoke(self.ana, self.first)

    def wait_for_look(self) -> None:
        expect(self.looks.wait(120), "setting up: the first move does not reach its look")

    def begin_second(self) -> None:
        """Returns once the later job has begun, and the earlier one has not ended."""
        self.wait_for_look()
        # The second device has been given the keys that the first move leads to.
        self.second.do("sync")
        self.steal_keys(self.second)
        self.revoke(self.ben, self.second)
        self.wait_for(self.ben, "job started", 2)
        expect(not self.count(self.ben, "emptied"), "setting up: the jobs do not overlap")

    def at_deletion(self, who: Container[str], names: Container[str], number: int, then: Callable[[], object]) -> threading.Event:
        """Calls `then` in the stores, just before they carry out that many of these deletions."""
        seen, happened = itertools.count(1), threading.Event()

        def watch(by: str, method: str, name: str) -> None:
            if by in who and method == "DELETE" and name in names and next(seen) == number:
                then()
                happened.set()

        self.watches.append(watch)
        return happened

    def blobs(self) -> set[str]:
        return {name for store in self.world.stores for name, state in store.disk().items() if state.size > FILE_BYTES // 4}

    def release_marker(self) -> None:
        self.is_marker_slow = False
        while self.slow_deletions:
            self.slow_deletions.pop(0)()

    def release(self) -> None:
        """Has the stores carry out all that was held up. It must be called in their loop."""
        self.release_marker()
        self.holds = lambda who, method, name: False
        while self.held:
            self.held.pop(0)()

    def let_ana_end_her_job(self) -> None:
        self.world.in_loop(self.release_marker)

    def let_ana_look(self) -> None:
        self.world.in_loop(self.release)

    def expect_done(self, count: int) -> None:
        """Waits for each command, of which so many must have said `done`. The keys must have fetched nothing then."""
        for revoker in self.revokers:
            revoker.join()
        expect(len(self.hauls) == count, f"{len(self.hauls)} of {count} commands say `done`")
        for haul in self.hauls:
            expect_nothing(haul, f"when {haul['admin']} says `done` of {haul['lost']}")

    def expect_whole(self) -> str:
        """The keys still fetch nothing, and the kit gets every file from the stores alone."""
        for lost in self.first, self.second:
            expect_nothing(self.crack(lost), f"in the end, of {lost.name}")
        for device in self.ana, self.ben, *self.crew:
            device.kill()
        files = try_kit(self.world, "spare", 180)[1]
        figure = f"the kit gets {sum(files.get(path) == data for path, data in self.files.items())} of {len(self.files)} files"
        expect(files == self.files, figure)
        return figure


def expect_nothing(haul: Line, when: str) -> None:
    expect(haul.get("requests") and not haul["unanswered"], f"{when}, the cracker fails: {haul}")
    expect(not haul["gains"], f"{when}, the keys fetch {haul['gains_by_kind']}")
