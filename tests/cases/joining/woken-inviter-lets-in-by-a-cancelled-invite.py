"""A laptop that runs makes an invite, and is suspended. Another admin cancels the invite, and only then does its holder use it. The laptop
wakes, and looks for joiners far more often than for news.

Right: the holder is refused. CONTROL=1 cancels it on the laptop.
"""

import signal
import time

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        laptop, desk, stranger = rig.found("laptop"), rig.device("desk"), rig.device("stranger")
        laptop.write("source.txt", b"her name")
        invite = laptop.field("invite", "invite", laptop.folder, "--admin")
        laptop.start()
        running = laptop.daemon
        assert running
        desk.do("join", invite, desk.folder)
        leaked = laptop.do("invite", laptop.folder)[0]
        if CONTROL:
            laptop.do("invite", laptop.folder, "--cancel", leaked["id"])
        running.send_signal(signal.SIGSTOP)
        try:
            if not CONTROL:
                desk.do("invite", desk.folder, "--cancel", leaked["id"])
            stranger.attempt("join", leaked["invite"], stranger.folder, "--timeout", "2s")
        finally:
            running.send_signal(signal.SIGCONT)
        time.sleep(10)
        stranger.attempt("sync", "--timeout", "10s")
        expect(not stranger.tree(), f"the cancelled invite let its holder in, who has {stranger.tree()}")
        return "the cancelled invite lets nobody in"
