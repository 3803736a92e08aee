"""`store login` asks whether to take a credential that can list, the terminal is closed, and the device has taken it.

Nobody has said yes, and no admin has been told. The laptop is lost before its next sync, with the password on its disk.

Right: the device does not keep the credential (docs/guide/stores.md), or else `done` waits for it. CONTROL=1 answers no.
"""

import os
import subprocess

from logins import dav, is_done, login
from rig import CONTROL, Rig, bar, expect, program


@bar
def check() -> str:
    with Rig() as rig, dav(rig, "narrow", "wide") as server:
        server.let_list("wide")
        desk, laptop = rig.device("desk"), rig.device("laptop")
        desk.env = laptop.env = login("narrow")
        desk.do("create", desk.folder, "--store", server.url(), "--staleness", "0s")
        desk.write("story.txt", b"the story")
        invite = desk.field("invite", "invite", desk.folder)
        desk.start()
        laptop.do("join", invite, laptop.folder)
        desk.stop()
        rig.settle(laptop, desk)

        ours, theirs = os.openpty()
        argv = ["setsid", "--ctty", program("cranny"), "--home", str(laptop.home), "store", "login", server.url()]
        with subprocess.Popen(argv, env=login("wide"), stdin=theirs, stdout=theirs, stderr=theirs) as command:
            os.close(theirs)
            said = b""
            while b"[y/N]" not in said:
                said += os.read(ours, 65536)
            if CONTROL:
                os.write(ours, b"n\n")
                command.wait(60)
            os.close(ours)

        if not any(file.is_file() and b"wide-password" in file.read_bytes() for file in laptop.home.rglob("*")):
            return "the credential is not kept"
        expect(not is_done(desk, "40s"), f"`done`, and the password on the laptop's disk lists {server.listed('wide')} objects")
        return "`done` waits"
