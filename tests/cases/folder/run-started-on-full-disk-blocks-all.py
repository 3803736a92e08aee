"""If `run` starts while the disk is full, every other command hangs from then on, room or no room.

The service starts on a disk that cannot take another file, so it cannot make its socket. The user
frees the disk, and `run` syncs again, but it never tries the socket again and keeps the home's lock.
`status` and `revoke` then poll that lock for ever and print nothing.

Every command works beside `run`, and `cut off` comes within 30 s. Exits 0 if `revoke` gets there in
that time once the disk has room. With CONTROL=1 the disk fills after `run` has started. It needs the
right to mount a tmpfs.
"""

import contextlib
import itertools
import shutil
import subprocess
import time

import rig
from disks import unmount
from rig import CONTROL, present
from world import World


def check() -> str:
    rig.need_root()
    with World(3) as world, contextlib.ExitStack() as cleanup:
        home = world.root / "ana" / "home"
        home.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,nr_inodes=100,mode=700", "tmpfs", home], check=True)
        cleanup.callback(unmount, home)
        ana = world.found("ana", 0)
        ben = world.join(ana, "ben")
        if not CONTROL:
            present(ana.daemon).terminate()
            present(ana.daemon).wait(30)

        (home / "filler").mkdir()
        with contextlib.suppress(OSError):
            for number in itertools.count():
                (home / "filler" / str(number)).touch()
        if not CONTROL:
            ana.start()
        time.sleep(3)
        shutil.rmtree(home / "filler")
        if not ana.running():
            ana.start()  # as its service would
        ben.write("story.bin")
        rig.wait_until(lambda: "story.bin" in ana.names(), 90, "syncing once the disk has room")

        revoke = ana.command("revoke", "ben", "--since", "now", "--until", "cut-off")
        try:
            said, _ = revoke.communicate(timeout=45)
        except subprocess.TimeoutExpired as late:
            raise rig.Short(
                f"the disk has room and `run` syncs, but after 45 s `revoke` has not ended, and has printed {late.stdout or b''!r}"
            ) from None
        rig.expect(revoke.returncode == 0, f"`revoke` exits {revoke.returncode}: {said[-200:]!r}")
        return "cut off"


rig.bar(check)
