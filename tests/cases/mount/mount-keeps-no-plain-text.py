"""No title or text from a mount reaches the raw disk. A lock ends its reads, and after `cut off` a copy of the disk opens nothing.
`salvage` gets back what was still unsaved."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

import rig
from disks import run, unmount
from folders import put
from mounts import error_of, is_mounted, mounted, need_fuse, shown
from rig import expect, wait_until
from world import Device, World

TITLE, TEXT = "whistleblower", b"the mayor took the money. "


def can_create(file: Path) -> bool:
    """As a directory's owner would, without root's right to ignore its mode."""
    plain = [rig.need("setpriv"), "--bounding-set=-dac_override", "--inh-caps=-dac_override"]
    return subprocess.run([*plain, "touch", file], capture_output=True).returncode == 0


@rig.bar
def check() -> str:
    need_fuse()
    rig.need_root()
    with World(1) as world:
        ana = world.found("ana", 0)
        put(ana, f"{TITLE}/read.txt", TEXT * 9000 + os.urandom(3 << 20))
        ana.do("sync")
        image, disk = world.root / "image", world.root / "ben"
        disk.mkdir()
        run(rig.need("mkfs.ext4"), "-q", image, "64M")
        run("mount", "-o", "loop", image, disk)
        try:
            with mounted(world, ana) as (ben, place):
                (place / TITLE / "saved.txt").write_bytes(TEXT * 9000)
                ben.do("pin", place / TITLE)
                reader, writer = os.open(place / TITLE / "read.txt", os.O_RDONLY), os.open(place / "open.txt", os.O_CREAT | os.O_WRONLY)
                expect(os.pread(reader, len(TEXT), 0) == TEXT, "the file reads wrongly")
                os.write(writer, TEXT)
                ben.do("lock")
                expect(error_of(lambda: os.pread(reader, 9, 0)) == errno.ENOTCONN, "an open file can be read after a lock")
                expect(not is_mounted(place) and place.stat().st_mode & 0o777 == 0o500, "the bare directory takes files")
                expect(can_create(ben.root / "probe") and not can_create(place / "draft"), "an editor can save in the bare directory")
                ben.do("unlock")
                wait_until(lambda: is_mounted(place), 60, "the mount is not back")
                expect((place / "open.txt").read_bytes() == TEXT, "the lock has lost a write")
                ben.do("sync")

                ben.disconnect()
                unsaved = {f"{TITLE}/new.txt": TEXT * 70_000, f"{TITLE}/saved.txt": TEXT * 9001}
                (place / TITLE / "new.txt").write_bytes(TEXT * 70_000)
                with open(place / TITLE / "saved.txt", "ab") as file:
                    file.write(TEXT)
                expect(ben.attempt("status")[1][0]["queued"] == 2, "`status` does not count the two changes")
                status, _, said = ben.attempt("travel", "--offline")
                expect(status == 75 and "mount" in said, f"`travel` exits {status}: {said}")
                stolen, thief = ben.backup("stolen") / "home", Device(world, "thief")
                early = thief.crack(stolen)
                expect(early["cached_blobs_opened"] >= 4 and early["spools_opened"] == 1, f"the control: the cracker gets {early}")
                ana.do("revoke", "ben", "--since", "now", "--until", "cut-off")
                late = thief.crack(stolen)
                expect(not (late["cached_blobs_opened"] or late["spools_opened"] or late["titles"]), f"the cracker gets {late}")
                exposed = ana.do("exposure", "ben")[0]
                expect(exposed["mounted"] and f"{TITLE}/read.txt" not in exposed["could_hold"], f"`exposure` says {exposed}")

                ben.reconnect()
                wait_until(lambda: not ben.running(), 90, "ben does not hear that he is cut off")
                expect(not is_mounted(place) and not list(ben.home.glob("caches/*")), "the mount or its cache stays")
                expect(any("unsaved_in_mount" in line for line in ben.attempt("status")[1]), "`status` hides the unsaved changes")
                (kit := world.root / "kit").write_text(world.kit)
                for home in stolen, ben.home:
                    thief.do("salvage", home, "--kit-file", kit, "--into", world.root / "salvaged")
                    expect(shown(world.root / "salvaged") == {TITLE: None, **unsaved}, "`salvage` returns something else")
                    shutil.rmtree(world.root / "salvaged")
                (disk / "control").write_bytes(b"this is found")
                run("sync", "-f", disk)
            raw = image.read_bytes()
        finally:
            unmount(disk)
        expect(b"this is found" in raw, "the control: the image does not show a plain file")
        expect(TITLE.encode() not in raw and TEXT[:9] not in raw, "the disk holds plain text")
        return f"the cracker opened {early['cached_blobs_opened']} cached blobs before the cut-off, and none after"
