"""Removable drives with the file systems that they are sold with. They need root and FUSE."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import rig
from disks import run

PROGRAMS = {"exfat": (["mkfs.exfat"], "mount.exfat-fuse"), "ntfs": (["mkfs.ntfs", "-Q"], "ntfs-3g")}


# How the exFAT driver treats a rename's flags: it takes the one that the kernel's own driver takes, refuses all, or ignores all.
Flags = Literal["some", "refused", "ignored"]


class Drive:
    def __init__(self, device: str, driver: str, place: Path) -> None:
        self.device, self.driver, self.place = device, driver, place

    def mount(self, options: str = "umask=022", flags: Flags = "some") -> None:
        settings = ["IGNORES_FLAGS=1"] if flags == "ignored" else []
        if "exfat" in self.driver and flags != "refused":
            library = self.place.with_suffix(".so")
            if not library.exists():
                run(rig.need("cc"), "-shared", "-fPIC", "-o", library, Path(__file__).with_name("rename_flags.c"))
            settings.append(f"LD_PRELOAD={library}")
        run("env", *settings, self.driver, "-o", options, self.device, self.place)

    def unmount(self) -> None:
        rig.wait_until(lambda: subprocess.run(["umount", self.place], capture_output=True).returncode == 0, 20, "unmounting")

    def is_let_go(self) -> bool:
        """A copy of the mount in another namespace keeps the old driver, which would serve the next mount too."""
        try:
            os.close(os.open(self.device, os.O_RDONLY | os.O_EXCL))
        except OSError:
            return False
        return True


@contextlib.contextmanager
def mounted(kind: str, place: Path, size: str = "32M", flags: Flags = "some") -> Iterator[Drive]:
    """An empty drive at `place`."""
    rig.need_root()
    (mkfs, *options), driver = PROGRAMS[kind]
    mkfs, driver, image = rig.need(mkfs), rig.need(driver), place.with_suffix(".img")
    place.mkdir(exist_ok=True)
    run("truncate", "-s", size, image)
    device = subprocess.run(["losetup", "--find", "--show", image], check=True, capture_output=True, text=True).stdout.strip()
    try:
        run(mkfs, *options, device)
        drive = Drive(device, driver, place)
        drive.mount(flags=flags)
        yield drive
    finally:
        subprocess.run(["umount", "-l", place], capture_output=True)
        subprocess.run(["losetup", "--detach", device], capture_output=True)


def join_on(drive: Drive, sponsor: rig.Device, name: str) -> rig.Device:
    """A device that has joined, with its folder on the drive."""
    device = sponsor.rig.device(name)
    device.folder = drive.place / "newsroom"
    invite = sponsor.field("invite", "invite", sponsor.folder)
    sponsor.start()
    device.do("join", invite, device.folder)
    sponsor.stop()
    return device
