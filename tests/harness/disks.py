"""Disks and servers that a case makes for itself."""

import subprocess
from pathlib import Path

from rig import Word
from world import Device, World


def run(*argv: Word) -> None:
    subprocess.run(list(map(str, argv)), check=True, capture_output=True)


def unmount(path: Path) -> None:
    subprocess.run(["umount", "-l", path], capture_output=True)


def machine(world: World, name: str) -> Device:
    device = Device(world, name)
    del device.env["http_proxy"]
    return device
