"""Release 0.2.0 founded the space, and every device is updated. Ben joins by an invite, and a stranger later finds its code.
The inviter's home is restored from a backup from before Ben's join. The
stranger deletes the answer that his `join` has read, with the credential in the invite, and joins again. The inviter reads the news first.

Right: an invite works once. CONTROL=1 runs `cranny upgrade` first.
"""

import shutil
import time

from rig import CONTROL, TOKEN, Rig, bar, expect, need


@bar
def check() -> str:
    with Rig() as rig:
        updated, rig.cranny = rig.cranny, need("cranny-0.2.0")
        laptop = rig.found("laptop")
        rig.cranny = updated
        if CONTROL:
            laptop.do("upgrade", laptop.folder)
        ben, stranger = rig.device("ben"), rig.device("stranger")
        laptop.write("source.txt", b"her name")
        laptop.do("sync")
        code = laptop.field("invite", "invite", laptop.folder)
        backup = shutil.copytree(laptop.home, rig.root / "backup", ignore=shutil.ignore_patterns("socket"))
        laptop.start()
        ben.do("join", code, ben.folder)
        laptop.stop()
        rig.settle(ben, laptop)
        shutil.rmtree(laptop.home)
        shutil.copytree(backup, laptop.home)

        expect(stranger.attempt("join", code, stranger.folder, "--timeout", "3s")[0], "setting up: he is let in")
        for name in {it.name for it in rig.store.log if (it.who, it.method, it.status) == ("stranger", "GET", 200)}:
            rig.store.answer("stranger", "DELETE", name, {"Authorization": f"Bearer {TOKEN}"}, b"")
        stranger.attempt("join", code, stranger.folder, "--timeout", "2s")
        laptop.do("devices")
        laptop.start()
        time.sleep(8)
        stranger.attempt("sync", "--timeout", "10s")
        expect(not stranger.tree(), f"the invite's second user gets {stranger.tree()}")
        return "the used invite lets nobody in"
