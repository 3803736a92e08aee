"""The thief of a laptop answers an invite that it had made, and is sent the joiner's files. No store can prevent that.

Right: there is no `done` while that invite can be used, and `revoke` and `status` name it. Once it has expired, `done` comes and the
thief gets nothing. An invite that was used, or that the revoker saw cancelled before the loss, holds nothing up.
"""

import time

import rig
from folders import found, join, put, settle, tree
from theft import Theft
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        desk = found(world, "desk", world.stores)
        laptop = join(world, desk, "laptop", ["--admin"])
        colleague = join(world, laptop, "colleague", options=["--names-only"])
        settle(desk, laptop)
        cancelled = laptop.do("invite", laptop.folder)[0]
        laptop.do("invite", laptop.folder, "--cancel", cancelled["id"])
        desk.do("sync")
        time.sleep(2)  # Dates are whole seconds.
        invite = laptop.do("invite", laptop.folder, "--valid-for", "90s")[0]
        theft = Theft(world, laptop)

        status, lines, text = desk.attempt("revoke", "laptop", "--since", "now", timeout=30)
        rig.expect(status == 75 and lines[-1].get("state") != "done", f"`revoke` exits {status}")
        rig.expect(f"--without {invite['id']}" in text, f"`revoke` says {text!r}")
        for device in (desk, colleague):
            device.do("sync")
            absent = [one["id"] for one in device.do("status")[0]["revocations"][0]["absent"]]
            rig.expect(absent == [invite["id"]], f"{device.name} waits for {absent}")

        rig.wait_until(lambda: time.time() > invite["expires"] + 1, 120, "the invite's end")
        desk.do("revoke", "laptop")
        theft.put_back()
        laptop.start()
        for name, code in (("source", invite["invite"]), ("other", cancelled["invite"])):
            source = world.device(name)
            put(source, "names.txt", b"who told us")
            rig.expect(source.attempt("join", code, source.folder, "--yes", timeout=20)[0] != 0, f"{name} has joined")
            source.attempt("sync", timeout=10)
        laptop.attempt("sync")
        rig.expect("names.txt" not in tree(laptop), "the thief has the joiner's file")
        return "`done` waits for the invite, and then the thief gets nothing"
