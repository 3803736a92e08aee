"""An admin overwrites Ben's file, and her link fails just before the manifest goes out. Her laptop is then offline, or suspended, for
longer than the history period, while everyone else still has Ben's version as the present one. She comes back and compacts, as `run`
does within the hour. Ben's version is deleted for good, seconds after it was replaced in the stores and in his folder.

Right: Ben can restore it for the history period. CONTROL=1 has her link fail before the change instead.
"""

import os
import time

import rig
from folders import found, join, put, settle, tree
from world import Connection, World

HISTORY = 30


@rig.bar
def check() -> str:
    with World(3) as world:
        ana = found(world, "ana", world.stores, "--history", f"{HISTORY}s")
        ben = join(world, ana, "ben")
        put(ben, "story", story := os.urandom(100_000))
        settle(ben, ana)
        version = ben.do("history", ben.folder / "story")[0]["version"]

        blobs, arrive = [], Connection.arrive

        def watch(self: Connection, method: str, target: str, headers: dict[str, str], body: bytes) -> None:
            if (self.who, method) == ("ana", "PUT") and len(body) > 50_000:
                blobs.append(target)
            elif self.who == "ana" and (rig.CONTROL or method == "PUT" and blobs):
                ana.disconnect()
            return arrive(self, method, target, headers, body)

        Connection.arrive = watch
        put(ana, "story", os.urandom(100_000))
        rig.expect(ana.attempt("sync", timeout=5)[0] == rig.NOT_FINISHED, "setting up: the change is saved")
        Connection.arrive = arrive
        time.sleep(HISTORY)
        ben.do("sync")
        rig.expect(tree(ben)["story"] == story, "setting up: Ben has the change")

        ana.reconnect()
        saved = time.monotonic()
        settle(ana, ben)
        compacted = ana.do("compact", ana.folder)
        status, _, text = ben.attempt("restore", ben.folder / "story", "--version", version)
        figure = (
            f"{time.monotonic() - saved:.0f} s of {HISTORY} later `compact` said {compacted}, and `restore` exits {status} {text[-120:]}"
        )
        rig.expect(tree(ben)["story"] == story, figure)
        return figure
