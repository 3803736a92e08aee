"""`store check FOLDER` is probing, beside `run`, while the store's credential is replaced.

Both commands exit 0, and the old credential is cancelled as `store credential` advises. But `store check` has written back
the store as it was before the probe, old credential included. Every device switches to that, and is then locked out.

Right: `store check` changes only what it has measured. CONTROL=1 lets it end before the credential is replaced.
"""

import rig
from faults import check_tokens
from folders import found, join, put, settle
from rig import CONTROL
from world import Connection, Store, World


@rig.bar
def check() -> str:
    with World(1) as world:
        accepted, url = check_tokens(world)["s0"], world.stores[0].url
        ana = found(world, "ana", world.stores)
        ben, cy = join(world, ana, "ben", invite=["--admin"]), join(world, ana, "cy")
        ben.start()
        settle(ana, ben, cy)
        slowed: list[str] = []
        serve = Connection.serve

        def slow_once(self: Connection, store: Store, asked: float, method: str, name: str, body: bytes, delay: float) -> None:
            if (self.who, method) == ("ben", "DELETE") and not slowed:
                slowed.append(name)
                delay = 12
            serve(self, store, asked, method, name, body, delay)

        Connection.serve = slow_once
        probe = ben.command("store", "check", ben.folder, "--staleness", "1s")
        rig.wait_until(lambda: slowed, 30, "setting up: the probe")
        if CONTROL:
            probe.wait(90)
        accepted.add("new-token")
        ana.env["CRANNY_STORE_TOKEN"] = "new-token"
        ana.do("store", "credential", ana.folder, url)
        ben.do("sync")
        assert CONTROL or probe.poll() is None, "the probe has ended too soon"
        checked = ben.finish(probe)[0]
        settle(ana, ben, cy)
        accepted.remove(rig.TOKEN)
        put(cy, "story.txt", b"a story")
        out = [device.name for device in (cy, ana) if device.attempt("sync", timeout=15)[0]]
        rig.expect(not out, f"`store check` exits {checked}, and with the old credential cancelled {out} cannot sync")
        return "the new credential stays"
