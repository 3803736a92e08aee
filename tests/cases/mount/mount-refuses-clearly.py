"""`mount` says why it cannot. A reader's mount takes no write, and one that is offline for too long closes until its stores answer."""

import errno
import subprocess

import rig
from folders import put, stop
from mounts import error_of, is_mounted, mounted, need_fuse
from rig import Word, expect, wait_until
from world import Device, World


def refuses(device: Device, why: str, *args: Word) -> None:
    status, _, said = device.attempt(*args)
    expect(status != 0 and why in said, f"`{args[0]}` exits {status} without {why!r}: {said}")


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, "a.txt", b"text")
        ana.do("sync")
        with mounted(world, ana, "--offline-for", "1s", invite=("--read-only",)) as (ben, place):
            expect((place / "a.txt").read_bytes() == b"text", "a reader cannot read")
            for act in (place / "a.txt").unlink, (place / "b").mkdir, lambda: open(place / "a.txt", "ab").close():
                expect(error_of(act) == errno.EROFS, "a reader's change is taken")
            refuses(ana, "not empty", "mount", ana.folder, ben.root)
            refuses(ana, "overlaps", "mount", ana.folder, ana.folder / "inside")
            refuses(ana, "at least", "mount", ana.folder, world.root / "other", "--cache", "1MB")
            refuses(ana, "not mounted", "pin", ana.folder / "a.txt")
            refuses(ben, "unmount it first", "mount", ben.folder, world.root / "other")
            ben.disconnect()
            wait_until(lambda: not is_mounted(place), 60, "the mount stays open offline")
            ben.reconnect()
            wait_until(lambda: is_mounted(place), 60, "the mount is not back")
            with open(place / "a.txt"):
                refuses(ben, "--force", "unmount", place)
            ben.do("unmount", place)
            expect(not is_mounted(place), "it stays mounted")

        stop(ana)
        refuses(ana, "cranny run", "mount", ana.folder, place)
        # This `cranny run` sees an empty /dev. The program is opened first, since it may lie in /dev/shm.
        hide = 'exec 3<"$0" && mount -t tmpfs none /dev && exec /proc/self/fd/3 "$@"'
        daemon: subprocess.Popen[bytes] = ana.spawn(["unshare", "-m", "sh", "-c", hide, rig.program("cranny"), "--home", ana.home, "run"])
        said = b""
        while b"Running." not in said:
            line = rig.present(daemon.stdout).readline()
            expect(line, f"setting up: `run` ends with {said!r}")
            said += line
        try:
            refuses(ana, "needs FUSE", "mount", ana.folder, place)
        except rig.Short as short:
            daemon.terminate()
            raise rig.Short(f"{short}; `run` gives {ana.finish(daemon)}") from None
        return "8 refusals"
