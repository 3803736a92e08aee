"""With two copies of a device awake, one calls a file saved whose content the other has had deleted.

Ben's old laptop runs, and has room reserved for its next save. He sets up a new one from a copy of its disk. The old one puts a
file's content, and the put of its record is some seconds on its way. Meanwhile the new one and Ana compact.

Right: the old laptop does not call the file saved, or else Ana can fetch it.
CONTROL=1: Ana does not compact.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Callable

import rig
from folders import put
from rig import CONTROL
from vaults import fetches
from world import Connection, Device, Store, World


@rig.bar
def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        old = world.join(ana, "old")
        put(old, "first", os.urandom(500))
        rig.wait_until((ana.folder / "first").exists, 30, "setting up: the first file")
        time.sleep(3)
        new = Device(world, "new")
        shutil.rmtree(new.root)
        shutil.copytree(old.backup("copy"), new.root)
        old.freeze()
        hidden = old.folder.rename(old.root / "hidden")
        new.do("attach", new.folder, "--from", old.folder)
        hidden.rename(old.folder)
        old.thaw()

        store, serve, report = world.stores[0], Connection.serve, os.urandom(20_000)
        held: list[Callable[[], None]] = []

        def slowly(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if self.who == "old" and method == "PUT" and any(it.who == "old" and it.size >= len(report) for it in world.requests):
                return held.append(lambda: serve(self, store, asked, method, name, body, delay))
            serve(self, store, asked, method, name, body, delay)

        world.requests.clear()
        Connection.serve = slowly
        put(old, "report", report)
        rig.wait_until(lambda: held, 30, "setting up: the old laptop's record")
        for device in (new,) if CONTROL else (new, ana):
            device.do("compact", device.folder)
        Connection.serve = serve
        store.held.extend(held)
        store.heal()

        def is_saved() -> bool:
            return any((it.get("dev"), it.get("event"), it.get("path")) == ("old", "saved", "report") for it in world.events)

        with contextlib.suppress(rig.Short):
            rig.wait_until(is_saved, 20, "the old laptop")
        if not is_saved():
            return "the old laptop does not call the file saved"
        time.sleep(20)
        rig.expect(fetches(ana, "report", report), "the old laptop called the file saved, and no store has its content")
    return "the file can be fetched"
