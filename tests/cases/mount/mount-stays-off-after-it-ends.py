"""A mount is ended by something other than `cranny unmount`, as when a computer shuts down. Its directory is forgotten, with no word.

Right: `cranny run` mounts it again, or `status` says why not.
"""

import contextlib
import os
import subprocess

import rig
from mounts import agree, is_mounted, mounted, need_fuse, restart
from rig import expect, wait_until
from world import World


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world:
        ana = world.found("ana", 0)
        with mounted(world, ana) as (ben, place):
            (place / "a").write_bytes(b"a")
            # The second breaks the connection.
            for command in ["fusermount3", "-u"], ["umount", "--force"]:
                subprocess.run([*command, place], check=True)
                wait_until(lambda: is_mounted(place), 30, f"the mount stays off after {command}")
            with open(place / "open", "wb", buffering=0) as file:
                file.write(b"written")
                subprocess.run(["fusermount3", "-uz", place], check=True)
                wait_until(lambda: is_mounted(place), 30, "the mount stays off while a file of the old one is open")
                with contextlib.suppress(OSError):
                    file.close()
            expect(agree(ben, place, ana) == {"a": b"a", "open": b"written"}, "a write is lost")

            ben.freeze()
            subprocess.run(["umount", "--no-canonicalize", "--lazy", place], check=True)
            (place / "stray").touch()
            ben.thaw()
            wait_until(lambda: "it is not empty" in str(ben.attempt("status")), 30, "`status` does not say why the mount is off")
            os.remove(place / "stray")
            restart(ben, place)
            return "it comes back"
