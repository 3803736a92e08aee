"""A space has two stores. `passphrase` deletes the device's old key shares, and one store is some seconds slow to do so.
An admin's `check --repair` takes the share that has gone for a lost one, and makes it anew from the other. Both commands exit 0,
and a backup of the home from before the passphrase still opens the space.

Right: that backup opens nothing. CONTROL=1 repairs only after `passphrase` has ended.
"""

import shutil

import rig
from folders import found, join, put, settle
from rig import CONTROL
from world import Connection, Device, Store, World


@rig.bar
def check() -> str:
    with World(2) as world:
        ana = found(world, "ana", world.stores)
        laptop = join(world, ana, "laptop", options=["--names-only"])
        put(ana, "sources.txt", b"who told us")
        settle(ana, laptop)
        thief = Device(world, "thief")
        shutil.copytree(laptop.home, thief.home, ignore=shutil.ignore_patterns("socket"))
        old, serve = set(world.stores[1].disk()), Connection.serve
        slowed: list[str] = []

        def slow_to_delete(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if (self.who, method, store.index) == ("laptop", "DELETE", 1) and name in old:
                slowed.append(name)
                world.loop.call_later(5, serve, self, store, asked, method, name, body, delay)
            else:
                serve(self, store, asked, method, name, body, delay)

        Connection.serve = slow_to_delete
        laptop.env["CRANNY_NEW_PASSPHRASE"] = "a long passphrase"
        command = laptop.command("passphrase")
        rig.wait_until(lambda: slowed, 60, "setting up: the deletion")
        if CONTROL:
            command.wait(60)
        ana.do("check", ana.folder, "--repair")
        status = laptop.finish(command)[0]
        titles = [line["path"] for line in thief.attempt("ls", laptop.folder, timeout=10)[1] if "path" in line]
        rig.expect(status or not titles, f"`passphrase` exits 0, and an older backup lists {titles}")
        return f"`passphrase` exits {status}, and an older backup lists {titles}"
