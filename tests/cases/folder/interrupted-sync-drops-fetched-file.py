"""A file that was fetched with `cranny get` silently leaves the device, if a sync is interrupted.

Ben keeps only `talk.wav`. Ana renames and edits it. Ben's `sync` removes the old name at once, and is
stopped (Ctrl-C) while it downloads the new one. Later syncs exit 0 and say SAFE, and never fetch it:
he has neither. Right: fetched files "stay in step, through renames too".
CONTROL=1 lets the first sync finish.
"""

import signal
import time

import rig
from rig import CONTROL
from world import World


def check() -> str:
    with World(1) as world:
        ana = world.found("ana", 0)
        ben = world.device("ben")
        ben.do("join", ana.do("invite", ana.folder)[0]["invite"], ben.folder, "--names-only")
        ana.write("talk.wav", base=5_000_000)
        ana.do("sync")
        ben.do("get", ben.folder / "talk.wav")
        ana.move("talk.wav", "interview.wav")
        ana.do("sync")
        ana.write("interview.wav", base=6_000_000)
        ana.do("sync")

        world.bytes_per_s["ben"] = 150_000
        began, sync = world.now(), ben.command("sync")
        rig.wait_until(
            lambda: any(r.who == "ben" and r.size > 500_000 and r.at > began for r in world.requests), 30, "the download's start"
        )
        time.sleep(1)
        if not CONTROL:
            sync.send_signal(signal.SIGINT)
        world.bytes_per_s.clear()
        ben.finish(sync)
        status, lines, _ = ben.attempt("sync")
        figure = f"the next `sync` exits {status} and is {lines[0]['state']}; ben has {ben.names()}"
        rig.expect(ben.tree() == ana.tree(), figure)
        return figure


rig.bar(check)
