"""A backup of a folder in a `Rig`, and a program that copies it back bit by bit."""

import signal
from pathlib import Path

from disks import run
from rig import Device, present


def take(device: Device) -> Path:
    backup = device.rig.root / "backup"
    run("cp", "-a", device.folder, backup)
    return backup


def copy_beside_run(device: Device, backup: Path, option: str, *batches: list[str]) -> None:
    """Copies each batch with that option of `cp`. `run` sees none half done, and has synced each before the next."""
    device.start()
    device.do("sync")
    for names in batches:
        present(device.daemon).send_signal(signal.SIGSTOP)
        run("cp", option, *(backup / name for name in names), device.folder)
        present(device.daemon).send_signal(signal.SIGCONT)
        device.rig.settle(device)
