"""Paired devices in a `Rig`."""

import json
import subprocess
from pathlib import Path

import rig
from rig import Device, Rig, present


def pair(old: Device, new: Device) -> None:
    """Pairs two devices. The spaces of `old` land in new.folder/NAME."""
    with subprocess.Popen(old.argv("pair", "--into", old.folder.parent / "paired"), env=old.env, stdout=subprocess.PIPE) as shown:
        try:
            new.do("pair", json.loads(present(shown.stdout).readline())["code"], "--into", new.folder)
            rig.expect(shown.wait(60) == 0, "the pairing failed")
        finally:
            shown.kill()


def second_space(world: Rig, device: Device, name: str) -> Path:
    folder = device.folder.parent / name
    device.do("create", folder, "--store", world.store.url, "--staleness", "0s")
    return folder
