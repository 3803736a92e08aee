"""On exFAT under FUSE, a file that its user saves just before a colleague's version takes its name is destroyed.

That driver has no link, and no rename that refuses to replace, so there is no safe way to place a file.

Right: no new folder is made there. One that is there saves, changes none of its files and says why. It can be moved, or emptied.
CONTROL=1: the driver refuses to replace, and all arrives.
"""

import shutil

import rig
from drives import Flags, join_on, mounted
from rig import CONTROL, expect

FLAGS: Flags = "some" if CONTROL else "refused"


@rig.bar
def check() -> str:
    with rig.Rig() as world, mounted("exfat", world.root / "drive") as drive:
        ana = world.found("ana")
        for name in "edited", "renamed", "deleted":
            ana.write(name, name.encode())
        ana.do("sync")
        ben, cleo = join_on(drive, ana, "ben"), world.device("cleo")
        dan = world.device("dan")
        dan.folder = drive.place / "dan"
        ana.start()
        dan.do("join", ana.field("invite", "invite", ana.folder), dan.folder)
        ana.stop()
        ben.do("sync")
        drive.unmount()
        rig.wait_until(drive.is_let_go, 600, "the old driver's end")
        drive.mount(flags=FLAGS)

        ana.write("edited", b"her edit")
        ana.write("new", b"her new file")
        (ana.folder / "renamed").rename(ana.folder / "moved")
        (ana.folder / "deleted").unlink()
        ana.do("sync")
        ben.write("his", b"his own")
        before = ben.tree()
        status, lines = ben.attempt("sync")
        if CONTROL:
            ana.do("sync")
            expect(ben.tree() == ana.tree(), f"Ben has {ben.tree()}")
            return "all has arrived"
        expect(status == rig.NOT_FINISHED and "only saves" in ben.stderr, f"`sync` exits {status}: {ben.stderr}")
        expect(ben.tree() == before, f"Ben's files have changed: {ben.tree()}")
        listed = sorted(it["path"] for it in ben.attempt("status")[1][0]["skipped"])
        expect(listed == ["deleted", "edited", "moved", "new", "renamed"], f"`status` lists {listed}")
        ana.do("sync")
        expect(ana.tree().get("his") == b"his own", "Ben's file is not saved")

        other, invite = drive.place / "other", ana.field("invite", "invite", ana.folder)

        def expect_refused(device: rig.Device, *command: rig.Word) -> None:
            status, _ = device.attempt(*command)
            expect(status == 1 and "another disk" in device.stderr, f"`{command[0]}` exits {status}: {device.stderr}")

        expect_refused(cleo, "create", other, "--store", world.store.url)
        expect_refused(cleo, "join", invite, other)
        expect_refused(ana, "attach", other, "--from", ana.folder)
        dan.do("travel")
        expect(not dan.tree(), f"`travel` leaves {dan.tree()}")
        left = [it.name for it in drive.place.iterdir() if it != dan.folder]
        expect(left == ["newsroom"], f"the refused commands leave {left}")

        ben.attempt("evict", ben.folder / "his")
        expect("his" not in ben.tree(), f"`evict` removes nothing: {ben.stderr}")
        old, ben.folder = ben.folder, world.root / "ben/moved"
        shutil.move(old, ben.folder)
        ben.do("attach", ben.folder, "--from", old)
        ben.do("get", ben.folder / "his")
        ana.do("sync")
        expect(ben.tree() == ana.tree() and len(ana.tree()) == 4, f"after the move, Ben has {ben.tree()} and Ana {ana.tree()}")
        return "the drive only saves"
