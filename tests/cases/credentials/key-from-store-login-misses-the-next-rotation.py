"""The shared key is cancelled early. Ana, the admin, and Ben take the new one with `store login`, as the hint says, and Ana makes it the space's.

Her next rotation is by the book. It says that devices stop using the old key as they sync, and both sync and say `SAFE`.
Both have kept it as their own login, so cancelling it shuts both out, even Ana, who typed its successor.
Right: a login that has become the shared key follows it, or `store credential` or `sync` says to run `store login --forget`.
CONTROL=1 makes the first rotation by the book too.
"""

import json
import time

import rig
import servers
from rig import Device, Word


@rig.bar
def check() -> str:
    with rig.Rig() as world:
        tokens = world.root / "tokens"
        said: list[str] = []

        def accept(*keys: str) -> None:
            tokens.write_text("".join(f"{key}\n" for key in keys))
            time.sleep(1.5)

        def do(device: Device, key: str, *args: Word) -> None:
            device.env["CRANNY_STORE_TOKEN"] = key
            said.append(json.dumps(device.do(*args)) + device.stderr)

        accept("one")
        serve: list[Word] = ["serve", "--listen", "ADDR", "--dir", world.root / "store", "--token-file", tokens]
        with servers.serving(world.cranny, "--home", world.root / "server", *serve) as url:
            ana, ben = world.device("ana"), world.device("ben")
            for device in (ana, ben):
                del device.env["http_proxy"]
            do(ana, "one", "create", ana.folder, "--store", url)
            ana.start()
            do(ben, "one", "join", ana.field("invite", "invite", ana.folder), ben.folder)
            ana.stop()
            world.settle(ana, ben)

            if rig.CONTROL:
                accept("one", "two")
            else:
                accept("two")
                for device in (ana, ben):
                    do(device, "two", "store", "login", url)
            do(ana, "two", "store", "credential", ana.folder, url)
            world.settle(ana, ben)

            accept("two", "three")
            said.clear()
            do(ana, "three", "store", "credential", ana.folder, url)
            for device in (ana, ben) * 2:
                do(device, "three", "sync")
            if any("--forget" in words for words in said):
                return "they are told that their logins stay behind"
            accept("three")
            out = [device.name for device in (ana, ben) if device.attempt("sync", "--timeout", "5s")[0]]
            rig.expect(not out, f"{out} synced after the rotation, and are shut out with no warning: {ben.stderr[:110]!r}")
            return "both follow the second rotation"
