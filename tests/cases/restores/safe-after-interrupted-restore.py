"""After a `restore` is interrupted beside `run`, `status` says SAFE about a change that no store has.

The user takes back a rename with `restore --at`. The network goes silent as the manifest is sent, and
the user presses Ctrl-C. The manifest is queued on this device, and `run` renames the file in the folder
to match. But the folder counts such a manifest as unsaved only when the save returns an error, and
this one was dropped.

`status` may say SAFE only if the stores hold everything in the folder. Exits 0 unless it says so
while the folder shows a name that the colleague never gets. With CONTROL=1 the user waits for the error.
"""

import signal
import time
from typing import Any

import rig
import world as harness
from rig import CONTROL
from world import Connection, World


def check() -> str:
    with World(3) as world:
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        ana.write("story.bin")
        rig.wait_until(lambda: ben.names() == ["story.bin"], 30, "the first save")
        time.sleep(1.5)
        moment = int(time.time())
        time.sleep(1.5)
        ana.move("story.bin", "spiked.bin")
        rig.wait_until(lambda: ben.names() == ["spiked.bin"], 30, "the rename")
        time.sleep(3)

        arrive = harness.Connection.arrive

        def go_silent_at_first_put(connection: Connection, method: str, /, *rest: Any, **_: Any) -> None:
            if (connection.who, method) == ("ana", "PUT"):
                world.cut["ana"] = "silent"
            arrive(connection, method, *rest)

        harness.Connection.arrive = go_silent_at_first_put
        restore = ana.command("restore", ana.folder, "--at", str(moment))
        rig.wait_until(lambda: "ana" in world.cut, 30, "the restore's put")
        time.sleep(1)
        if not CONTROL:
            restore.send_signal(signal.SIGINT)
        restore.wait(120)
        time.sleep(3)

        line, here = ana.attempt("status")[1][0], ana.names()
        ana.kill()  # the laptop is lost here
        ben.do("sync")
        figure = f"`status` said {line['state']} with {line['queued']} queued; the folder had {here}, and the stores have {ben.names()}"
        rig.expect(line["state"] not in ("in-sync", "fetching") or here == ben.names(), figure)
        return figure


rig.bar(check)
