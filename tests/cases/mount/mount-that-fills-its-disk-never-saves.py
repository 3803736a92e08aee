"""Programs write to an offline mount until its disk is full. It can still start, delete and save, and loses nothing that was synced."""

import errno
import os
from pathlib import Path

import rig
from disks import run, unmount
from mounts import agree, error_of, mounted, need_fuse, restart
from world import World


def fill(place: Path, synced: dict[str, bytes]) -> None:
    for name in map(str, range(40)):
        with open(place / name, "wb") as file:
            file.write(data := os.urandom(2 << 20))
            file.flush()
            os.fsync(file)
        synced[name] = data


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world:
        ana, image, disk, synced = world.found("ana", 0), world.root / "image", world.root / "ben", dict[str, bytes]()
        disk.mkdir()
        run(rig.need("mkfs.ext4"), "-q", "-m0", image, "64M")
        run("mount", "-o", "loop", image, disk)
        try:
            with mounted(world, ana) as (ben, place):
                ben.disconnect()
                rig.expect(error_of(lambda: fill(place, synced)) == errno.ENOSPC and synced, "setting up: the disk does not fill")
                rig.expect(not error_of((place / str(len(synced))).unlink), "the unfinished file cannot be deleted")
                ben.kill()
                ben.reconnect()
                restart(ben, place)
                rig.expect(agree(ben, place, ana) == synced, "a synced file is lost")
        finally:
            unmount(disk)
        return f"{len(synced)} files are saved"
