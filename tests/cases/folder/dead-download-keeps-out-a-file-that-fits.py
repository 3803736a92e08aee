"""The hidden remains of a download that can never finish keep out a file that fits.

Ana's disk has 43 MB free. She stops a `sync` that is fetching a film of 30 MB. Ben then replaces the film with a cut of 80 MB, which
cannot fit, and saves a report of 20 MB. The first film's 30 MB stay in `.cranny`, so every `sync` skips the report: "the disk is full",
in a folder that shows no file at all.

Right: files that fit still arrive.
CONTROL=1 leaves the stopped `sync` out. It needs root, loop devices and mkfs.ext4.
"""

import contextlib
import os

import rig
from disks import run, unmount
from folders import put
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    rig.need_root()
    with World(1) as world, contextlib.ExitStack() as cleanup:
        disk, image = world.root / "data", world.root / "disk.img"
        disk.mkdir()
        run("truncate", "-s", "50M", image)
        run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", image)
        run("mount", "-o", "loop", image, disk)
        cleanup.callback(unmount, disk)
        ben, ana = world.found("ben", 0), world.device("ana")
        ana.folder = disk / "newsroom"
        ana.do("join", ben.do("invite", ben.folder)[0]["invite"], ana.folder)
        ben.kill()
        put(ben, "film.mov", os.urandom(30_000_000))
        ben.do("sync")
        if not CONTROL:
            ana.do("limit", ana.folder, "--down", "1MB")
            ana.attempt("sync", timeout=5)
            ana.do("limit", ana.folder, "--down", "off")
        put(ben, "film.mov", os.urandom(80_000_000))
        put(ben, "report.pdf", os.urandom(20_000_000))
        ben.do("sync")

        _, lines, _ = ana.attempt("sync")
        rig.expect("report.pdf" in ana.names(), f"the folder has {ana.names()}: {lines[0]['skipped']}")
        return "the report arrived"
