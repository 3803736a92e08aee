"""A private file that is moved over a shared one, in a `Rig`."""

import time
from pathlib import Path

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


def link_is(state: str, device: rig.Device) -> bool:
    """Whether `status` calls the file of the space's only link `changed`, or `deleted`."""
    [link] = device.attempt("status")[1][0]["links"]
    return bool(link[state])


def shown(outsider: Device, link: str) -> bytes | None:
    """What a link gives, if it opens."""
    file = outsider.folder / "opened"
    return None if outsider.attempt("open", link, file)[0] else file.read_bytes()


def expect_link_recovers(world: rig.Rig, ana: Device, link: str, shared: bytes, paths: tuple[Path, Path]) -> str:
    """After a save and a rename that passed for a deletion, the link is stopped, and its sharer can have it go on."""
    (old, new), outsider = paths, world.device("outsider", init=False)
    edited = new.read_bytes()
    rig.expect(link_is("deleted", ana), "`status` does not say that the link has stopped")
    rig.wait_until(lambda: shown(outsider, link) != shared, 60, "the link to a deleted file opens")
    rig.expect(shown(outsider, link) is None, "the link shows a file that nobody shared")
    ana.do("restore", old)
    world.settle(ana)
    rig.wait_until(lambda: shown(outsider, link) == shared, 60, "the link has not kept its version")
    old.write_bytes(edited)
    new.unlink()
    world.settle(ana)
    rig.expect(link_is("changed", ana) and shown(outsider, link) == shared, "an edit alone changes the link")
    rig.expect(ana.field("link", "share", old) == link, "`share` gives another link")
    old.rename(new)
    world.settle(ana)
    rig.expect(not link_is("changed", ana) and not link_is("deleted", ana), "`status` does not call the link up to date")
    rig.expect(shown(outsider, link) == edited, "the link does not show the edit")
    return "the link stops, and shows the edit once that is shared"
