"""Release 0.2.0 removes a store, and leaves no sign there. It is full when Ana revokes the laptop, so her count is refused. Its disk is then unmounted.

Right: `revoke` waits and names its way on, or the backup opens nothing once the disk is back. With CONTROL=1 the disk stays mounted.
"""

import shutil
from typing import Any

from releases import install, last_release, old_space
from rig import CONTROL, bar, expect
from world import Connection, Device, Store, World


@bar
def check() -> str:
    with World(2) as world:
        old, thief = world.stores[1], Device(world, "thief")
        ana, laptop = old_space(world, last_release(), "ana", "laptop")
        backup = shutil.copytree(laptop.home, world.root / "backup", ignore=shutil.ignore_patterns("socket"))
        ana.do("store", "remove", ana.folder, old.url)
        install(ana)
        disk, plain, refused = old.disk(), Connection.serve, list[str]()

        def serve(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, *rest: Any) -> None:
            if on is old and method == "PUT" and not refused:
                refused.append(name)
                if not CONTROL:
                    old.states = {}
                return self.reply(507)
            return plain(self, on, asked, method, name, body, *rest)

        Connection.serve = serve  # type: ignore[method-assign]
        revoke = ("revoke", "laptop", "--since", "now", "--until", "cut-off")
        status, _, said = ana.attempt(*revoke, timeout=40)
        expect(refused, "setting up: nothing is put on the removed store")
        old.heal(None if CONTROL else disk)
        if status:
            expect("cranny store restored" in " ".join(said.split()), said)
            ana.do(*revoke, timeout=120)
        expect(not thief.crack(backup)["pickup_opened"], f"`revoke` exits {status} with the disk away, and in the end the backup opens")
        return f"`revoke` exits {status} with the disk away"
