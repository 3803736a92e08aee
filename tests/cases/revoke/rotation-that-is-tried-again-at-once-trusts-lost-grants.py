"""The only store refuses the last of Ana's grants, and goes back to a backup. Her next try comes within its staleness bound, and put only that grant.

Right: what each colleague then saves reaches Ana within 30 s. CONTROL=1 has no backup.
"""

import time
from typing import Any

from folders import join, put, settle, tree
from rig import CONTROL, bar, expect, wait_until
from world import Connection, Store, World, thread

GRANT_BYTES = range(1400, 1600)


@bar
def check() -> str:
    with World(1) as world:
        ana, [store] = world.device("ana"), world.stores
        ana.do("create", ana.folder, "--store", store.url, "--staleness", "4s")
        ana.start()
        *writers, dan = (join(world, ana, name) for name in ("ben", "cat", "dan"))
        settle(*writers, dan)
        time.sleep(5)
        backup, plain, grants, is_full = store.disk(), Connection.serve, list[str](), True

        def serve(self: Connection, on: Store, asked: float, method: str, name: str, body: bytes, *rest: Any) -> None:
            if method == "PUT" and len(body) in GRANT_BYTES:
                grants.append(name)
                # Of the five grants, four get through. The last is refused once they are acknowledged.
                if len(grants) == 5:
                    world.loop.call_later(0.3, self.reply, 507)
                    return None
            if method == "PUT" and len(grants) >= 5 and is_full:
                return self.reply(507)
            return plain(self, on, asked, method, name, body, *rest)

        Connection.serve = serve  # type: ignore[method-assign]
        changing = thread(ana.attempt, "role", ana.folder, "dan", "read-only")
        wait_until(lambda: len(grants) >= 5, 60, "setting up: no grants are put")
        time.sleep(0.4)
        store.heal(None if CONTROL else backup)
        is_full = False
        changing.join()
        time.sleep(10)
        for writer in writers:
            put(writer, writer.name, b"saved")
            writer.do("sync")
        took = wait_until(lambda: len(tree(ana)) == len(writers), 30, "the saves reach Ana")
        expect("read-only" in str(ana.do("devices")), "the role has not changed")
        return f"they reach her in {took:.0f} s"
