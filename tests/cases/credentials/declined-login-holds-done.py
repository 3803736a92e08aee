"""Beside `cranny run`, a login that can list is noted while `store login` still asks whether to take it.

Its user says no, and the device does not keep it. Its revocation waits for `store cancelled` all the same.

Right: `done` comes, since the question says that only a yes makes it wait. CONTROL=1: the device is not running.
"""

import os
import subprocess

from hosted import pair
from logins import dav, is_done, login
from rig import CONTROL, Rig, after, bar, expect, wait_until


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "narrow", "wide") as server:
        server.let_list("wide")
        desk, laptop = pair(rig, [server.url()], login("narrow"))
        if not CONTROL:
            laptop.start()
            wait_until((laptop.home / "socket").exists, 60, "`run`")
        ours, theirs = os.openpty()
        argv = ["setsid", "--ctty", rig.cranny, "--home", str(laptop.home), "store", "login", server.url()]
        with subprocess.Popen(argv, env=login("wide"), stdin=theirs, stdout=theirs, stderr=theirs) as command:
            os.close(theirs)
            said = b""
            while b"[y/N]" not in said:
                said += os.read(ours, 65536)
            # Its user takes a while, and `run` goes on saving meanwhile.
            for name in () if CONTROL else ("first.txt", "second.txt", "third.txt"):
                laptop.write(name, name.encode())
                wait_until(lambda: after(2) and desk.do("sync") and desk.tree() == laptop.tree(), 120, "set-up: the file")
            os.write(ours, b"n\n")
            assert command.wait(60) == 1
            os.close(ours)
        laptop.stop()
        rig.settle(laptop, desk)
        assert b"wide-password" not in (laptop.home / "device").read_bytes()
        expect(is_done(desk, "40s"), "`done` waits for a login that the device never took")
        return "done"
