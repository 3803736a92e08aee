"""Files and folders that Cranny writes must be as open, and as closed, as Ana has made their places.

One that continues a file keeps its owner, group, access list and attributes: after an edit, a rename with an edit, a swap, a merge, a conflict
and a restore, and so does a database with its log. A new one is compared with one that the kernel makes beside it.
"""

import os
import sqlite3
import struct
from pathlib import Path

import rig

ACCESS, DEFAULT, NOBODY = "system.posix_acl_access", "system.posix_acl_default", 0xFFFFFFFF
PROSE = b"one\n\ntwo\n\nthree\n"


def list_for(user: int, bits: int) -> bytes:
    entries = [(0x1, bits, NOBODY), (0x2, bits, user), (0x4, 0, NOBODY), (0x10, bits, NOBODY), (0x20, 0, NOBODY)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def access(path: Path) -> tuple[str, int, int, dict[str, bytes]]:
    found = path.stat()
    return f"{found.st_mode:o}", found.st_uid, found.st_gid, {name: os.getxattr(path, name) for name in os.listxattr(path)}


def crash_with_a_row(database: Path) -> None:
    if not (child := os.fork()):
        connection = sqlite3.connect(database)
        connection.executescript("pragma journal_mode=wal; create table later(text); insert into later values('row');")
        os._exit(0)
    os.waitpid(child, 0)


def check_replaced(world: rig.Rig, ana: rig.Device, ben: rig.Device) -> None:
    names = ["edited", "renamed", "left", "right", "merged.txt", "clashing.csv", "restored", "cases.db"]
    os.umask(0o002)  # Or the log that Ben makes has fewer bits than her database.
    for name in names[:-1]:
        ana.write(name, name.encode() + b"\n\n" + PROSE)
    connection = sqlite3.connect(ana.folder / "cases.db")
    connection.execute("create table first(text)")
    connection.close()
    for number, name in enumerate(names):
        os.chown(ana.folder / name, 3000 + number if name == "edited" else -1, 4000 + number)
        os.setxattr(ana.folder / name, ACCESS, list_for(1000 + number, 6))
        os.setxattr(ana.folder / name, "user.xdg.tags", name.encode())
    before = {name: access(ana.folder / name) for name in names}
    world.settle(ana, ben)
    first = ana.field("version", "history", ana.folder / "restored")

    for old, new in [("renamed", "new name"), ("left", "aside"), ("right", "left"), ("aside", "right")]:
        (ben.folder / old).rename(ben.folder / new)
    for name in ["edited", "new name", "merged.txt", "clashing.csv", "restored"]:
        ben.write(name, ben.tree()[name].replace(b"one", b"Ben's"))
    for name in ["merged.txt", "clashing.csv"]:
        ana.write(name, ana.tree()[name].replace(b"three", b"Ana's"))
    crash_with_a_row(ben.folder / "cases.db")
    world.settle(ben, ana)
    ana.do("restore", ana.folder / "restored", "--version", first)
    world.settle(ana, ben)
    rig.expect(b"Ben's" in ana.tree()["merged.txt"], "setting up: nothing was merged")

    (copy,) = ana.folder.glob("clashing.conflict-*")
    heirs = {"new name": "renamed", "left": "right", "right": "left", copy.name: "clashing.csv", "cases.db-wal": "cases.db"}
    for name, was in ({name: name for name in names if name != "renamed"} | heirs).items():
        rig.expect(access(ana.folder / name) == before[was], f"{name} has {access(ana.folder / name)}, and not {before[was]}")


def check_moved_over(world: rig.Rig, ana: rig.Device, ben: rig.Device) -> None:
    """Ben moves each `NAME.new` over `NAME`. What Ana set on either stays, and the replaced file's goes first."""
    marked = {"target": [""], "reworded": [""], "mover": [".new"], "both": ["", ".new"]}
    for name, ends in marked.items():
        for number, end in enumerate(["", ".new"]):
            ana.write(name + end, (name + end).encode())
            (file := ana.folder / (name + end)).chmod(0o660)
            if end in ends:
                os.chown(file, -1, 4100 + number)
                os.setxattr(file, ACCESS, list_for(1100 + number, 6))
                os.setxattr(file, "user.xdg.tags", file.name.encode())
    before = {name: access(ana.folder / (name + ends[0])) for name, ends in marked.items()}
    world.settle(ana, ben)
    for name in marked:
        (ben.folder / f"{name}.new").rename(ben.folder / name)
    ben.write("reworded", b"Ben's")
    world.settle(ben, ana)
    rig.expect(ana.tree()["target"] == b"target.new", "setting up: the move did not arrive")
    for name, was in before.items():
        rig.expect(access(ana.folder / name) == was, f"{name} has {access(ana.folder / name)}, and not {was}")


def check_new(world: rig.Rig, ana: rig.Device, ben: rig.Device) -> None:
    places = ["plain", "team", "listed"]
    for place in places:
        (world.root / place).mkdir()
        (world.root / place).rename(ana.folder / place)
    os.chown(ana.folder / "team", -1, 4321)
    (ana.folder / "team").chmod(0o2770)
    os.setxattr(ana.folder / "listed", DEFAULT, list_for(1234, 7))
    paths = [f"{place}/{name}" for place in [".", *places] for name in ("new", "deep/er/new")]
    for path in paths:
        ben.write(path, b"Ben's")
        (ben.folder / path).chmod(0o664)
    os.umask(0o027)
    world.settle(ben, ana)
    for file in (ana.folder / path for path in paths):
        os.close(os.open(own := file.with_name("own"), os.O_CREAT, 0o664))
        rig.expect(access(file) == access(own), f"{file} has {access(file)}, and not {access(own)}")
    for folder in (ana.folder / place / "deep" for place in ["team", "listed"]):
        (own := folder.with_name("own folder")).mkdir()
        rig.expect(access(folder) == access(own), f"{folder} has {access(folder)}, and not {access(own)}")

    ana.write("plain/new", b"Ana's")
    world.settle(ana, ben)
    os.utime(ben.folder / "plain/new")
    world.settle(ben, ana)
    modes = [access(device.folder / "plain/new")[0] for device in (ana, ben)]
    rig.expect(modes == ["100640", "100664"], f"after her edit and his touch, the modes are {modes}")


@rig.bar
def check() -> str:
    if os.geteuid():
        rig.skip("it needs root, to use other groups")
    with rig.Rig() as world:
        ana = world.device("ana")
        # What is made in `.cranny` inherits these, and must not take them elsewhere.
        os.chown(ana.folder, -1, 5678)
        ana.folder.chmod(0o2770)
        os.setxattr(ana.folder, DEFAULT, list_for(2345, 7))
        ana.do("create", ana.folder, "--store", world.store.url, "--staleness", "0s")
        ben = world.join(ana, "ben")
        check_replaced(world, ana, ben)
        check_moved_over(world, ana, ben)
        check_new(world, ana, ben)
        return "each file is as its place has it"
