"""A program renames an unsaved file again and again, while Ana asks `status`. No `run` is on, so nothing saves it.

It stays in one folder at first, and then goes from folder to folder.

Right: `status` never says that all is saved. It does say so while only an ignored file moves. CONTROL=1 renames nothing.
"""

import contextlib
import itertools
import threading
from collections.abc import Callable, Iterator

import rig
from rig import CONTROL


@contextlib.contextmanager
def moving(device: rig.Device, name: Callable[[int], str]) -> Iterator[None]:
    """A new file that takes one name after the other."""
    device.write(name(0), b"unsaved")
    stop = threading.Event()

    def move() -> None:
        for number in itertools.count():
            if stop.wait(None if CONTROL else 0.001):
                return (device.folder / name(number)).unlink()
            (device.folder / name(number)).rename(device.folder / name(number + 1))

    mover = threading.Thread(target=move)
    mover.start()
    try:
        yield
    finally:
        stop.set()
        mover.join()


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        ana = world.found("ana")
        for number in range(200):
            ana.write(f"d{number % 20}/f{number}", b"%d" % number)
        ana.do("sync")

        def states(count: int) -> set[str]:
            return {ana.attempt("status")[1][0]["state"] for _ in range(count)}

        with moving(ana, lambda number: f"d7/new-{number}"):
            rig.expect("in-sync" not in states(300), "`status` says in-sync while a file is renamed")
        with moving(ana, lambda number: f"d{number * 7 % 20}/new"):
            rig.expect("in-sync" not in states(300), "`status` says in-sync while a file changes folders")
        with moving(ana, lambda number: f"d7/.goutputstream-{number}"):
            rig.expect(states(20) == {"in-sync"}, "an ignored file keeps `status` from saying in-sync")
        return "the file always counts as unsaved"
