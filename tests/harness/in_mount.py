"""Runs a case that was written for folders with one device's folder replaced by a mount: `in_mount.py CASE.py DEVICE`.

A mount needs `cranny run`. So where the case has none running, the space is paused instead, and resumed for each command.
"""

import runpy
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import evidence
import rig
import world
from mounts import error_of, is_mounted, need_fuse, shown
from rig import Word

AnyDevice = rig.Device | world.Device
SAVE_NOTHING = "status", "ls", "history"


class Mount:
    """Shows a space where the case expects its folder."""

    def __init__(self, device: AnyDevice, plain: Path) -> None:
        self.device, self.plain, self.is_running = device, plain, False
        self.argv = [rig.program("cranny"), "--home", str(device.home), "--json"]
        earlier = device.folder.rename(plain.with_name("earlier"))
        device.folder.mkdir()
        self.run()
        rig.wait_until(lambda: self.succeeds("mount", plain, device.folder) and is_mounted(device.folder), 60, "setting up: the mount")
        self.do("evict", plain)
        self.do("pause")
        self.look()
        shutil.copytree(earlier, device.folder, dirs_exist_ok=True)

    def look(self) -> None:
        """What is in a folder counts as seen, but in a mount only what was read."""
        error_of(lambda: shown(self.device.folder))

    def run(self) -> None:
        with evidence.output(self.device.name) as log:
            self.daemon = subprocess.Popen([*self.argv, "run"], env=self.device.env, stdout=log, stderr=log)
        MOUNTS[self.device] = self

    def succeeds(self, *args: Word) -> bool:
        return subprocess.run([*self.argv, *map(str, args)], env=self.device.env, capture_output=True).returncode == 0

    def do(self, *args: Word) -> None:
        rig.expect(self.succeeds(*args), f"`{args[0]}` fails beside the mount")

    def interrupt(self, how: int) -> None:
        self.daemon.send_signal(how)
        if how in (signal.SIGTERM, signal.SIGKILL):
            self.daemon.wait(30)
            self.is_running = False
            self.do("pause")
            self.run()
            rig.wait_until(lambda: is_mounted(self.device.folder), 60, "the mount is not back")

    def close(self) -> None:
        self.daemon.kill()
        self.daemon.wait()
        subprocess.run(["fusermount3", "-uz", self.device.folder], capture_output=True)


MOUNTS: dict[AnyDevice, Mount] = {}


class StandIn(subprocess.Popen[bytes]):
    """What the case takes for `cranny run`. It passes signals on to the real one."""

    def __init__(self, device: AnyDevice) -> None:
        super().__init__(["cat"], stdin=subprocess.PIPE)
        self.device = device

    def send_signal(self, sig: int) -> None:
        if self.poll() is None and self.device in MOUNTS:
            MOUNTS[self.device].interrupt(sig)
        super().send_signal(sig)


def adapt(devices: Any, worlds: Any, name: str, adapted: list[AnyDevice]) -> None:
    plain_attempt, plain_start, plain_exit = devices.attempt, devices.start, worlds.__exit__

    def attempt(device: AnyDevice, *args: Word, **options: Any) -> Any:
        if device.name == name and args[0] in ("create", "join") and device.folder in args:
            (plain := device.folder.with_name("plain")).mkdir()
            result = plain_attempt(device, *(plain if it == device.folder else it for it in args), **options)
            adapted.append(Mount(device, plain).device)
            return result
        mount = MOUNTS.get(device)
        args = tuple(mount.plain if mount and it == device.folder else it for it in args)
        if not mount or args[0] in SAVE_NOTHING:
            return plain_attempt(device, *args, **options)
        mount.do("resume")
        result = plain_attempt(device, *args, **options)
        if not mount.is_running:
            mount.do("pause")
        mount.look()
        return result

    def start(device: AnyDevice) -> None:
        if not (mount := MOUNTS.get(device)):
            return plain_start(device)
        mount.do("resume")
        mount.is_running, device.daemon = True, StandIn(device)
        if isinstance(device, world.Device):
            device.processes.add(rig.present(device.daemon))

    def leave(*args: object) -> None:
        while MOUNTS:
            MOUNTS.popitem()[1].close()
        plain_exit(*args)

    devices.attempt, devices.start, worlds.__exit__ = attempt, start, leave


def main(case: str, name: str) -> None:
    need_fuse()
    adapted: list[AnyDevice] = []
    adapt(rig.Device, rig.Rig, name, adapted)
    adapt(world.Device, world.World, name, adapted)
    sys.argv = [case]
    runpy.run_path(case, run_name="__main__")
    if not adapted:
        print(f"{name} never had a folder")
        sys.exit(rig.BROKEN)


if __name__ == "__main__":
    main(*sys.argv[1:])
