"""A private file that is moved over a shared one, in a `Rig`."""

import time

import rig
from rig import Device

REPORT, SOURCES = "report.txt", "private/sources.txt"
SECRET = b"the source is the deputy mayor\n"


def share_report(device: Device) -> str:
    """Shares a report, and then saves a private file. Returns the link."""
    device.write(REPORT, b"for the press: the harbour contract was rigged\n" * 20)
    link = device.field("link", "share", device.folder / REPORT)
    time.sleep(1)
    device.write(SOURCES, SECRET * 10)
    device.write("private/notes.txt", b"notes\n")
    device.do("sync")
    return str(link)


def move_over(device: Device) -> None:
    (device.folder / SOURCES).rename(device.folder / REPORT)


def edit(device: Device) -> None:
    """Saves the report as an editor does, by way of a new file."""
    time.sleep(1)
    device.write(".goutputstream-1", (device.folder / REPORT).read_bytes() + b"call her on Monday\n")
    (device.folder / ".goutputstream-1").rename(device.folder / REPORT)


def expect_no_leak(world: rig.Rig, link: str) -> str:
    opened = world.root / "opened"
    status, _ = world.device("outsider", init=False).attempt("open", link, opened)
    rig.expect(status != 0 or SECRET not in opened.read_bytes(), f"the link to {REPORT} gives {SOURCES}, which was moved over it")
    return f"`open` exits {status}, and does not give the private file"


def is_in_doubt(device: rig.Device) -> bool:
    """What `status` says of the space's only link."""
    [link] = device.attempt("status")[1][0]["links"]
    return bool(link["in_doubt"])
