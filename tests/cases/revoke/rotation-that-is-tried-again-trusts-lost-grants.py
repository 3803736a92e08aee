"""The only store fills up while Ana's device gives out new keys. Its operator makes room by going back to a backup, and no connection fails.

The next try put only the grants that had been refused. Whoever's grant had gone with the restore went on saving under the old keys, unseen.

Right: what each colleague then saves reaches Ana within 30 s. CONTROL=1 makes room with no backup.
"""

import time
from typing import Any

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect, wait_until
from world import Connection, Store, World, thread

GRANT_BYTES = range(1400, 1600)


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = found(world, "ana", world.stores), world.stores
        *writers, dan = (join(world, ana, name) for name in ("ben", "cat", "eve", "dan"))
        settle(ana, *writers, dan)
        ana.start()
        time.sleep(2)
        backup, plain, grants, is_full = store.disk(), Connection.serve, list[str](), True

        def serve(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, *rest: Any) -> None:
            if method == "PUT" and len(body) in GRANT_BYTES:
                grants.append(name)
            # Of the six grants, five get through.
            if method == "PUT" and len(grants) > 5 and is_full:
                return self.reply(507)
            plain(self, on, asked, method, name, body, *rest)

        Connection.serve = serve  # type: ignore[method-assign]
        changing = thread(ana.attempt, "role", ana.folder, "dan", "read-only")
        wait_until(lambda: len(grants) > 5, 60, "setting up: no grants are put")
        time.sleep(3)
        store.heal(None if CONTROL else backup)
        is_full = False
        changing.join()
        time.sleep(5)
        for writer in writers:
            put(writer, writer.name, b"saved")
            writer.do("sync")
        took = wait_until(lambda: len(tree(ana)) == len(writers), 30, "the saves reach Ana")
        expect("read-only" in str(ana.do("devices")), "the role has not changed")
        return f"they reach her in {took:.0f} s"
