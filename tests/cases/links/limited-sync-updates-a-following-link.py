"""Under `limit --up`, a link's copy is sent at full speed, whether it follows a path or is for a browser.

Right: each keeps to the limit, and `sync` stays until the link shows the new file. CONTROL=1: there is no limit.
"""

import os

import rig
from disks import machine
from folders import opened, put, settle, stop
from hosted import serve
from rig import CONTROL, expect
from world import World

SIZE, PART, RATE = 20 << 20, 8 << 20, 1_000_000


@rig.bar
def check() -> str:
    with World(0) as world, serve(world.root / "store") as url:
        ana, ben, _ = (machine(world, name) for name in ("ana", "ben", "outsider"))
        for one in ana, ben:
            one.do("init", one.name, "--member", one.name)
        ana.do("create", ana.folder, "--store", url, "--staleness", "0s")
        invite = ana.do("invite", ana.folder)[0]["invite"]
        ana.start()
        ben.do("join", invite, ben.folder)
        stop(ana)
        ana.do("page", "http://127.0.0.1:9/cranny.html")
        put(ana, "latest", b"January")
        link = ana.do("share", ana.folder / "latest", "--follow")[0]["link"]
        settle(ana, ben)
        if not CONTROL:
            ana.do("limit", ana.folder, "--up", "1MB")
        put(ben, "latest", film := os.urandom(SIZE))
        ben.do("sync")
        for command in ["sync"], ["share", str(ana.folder / "latest"), "--web"]:
            began = world.now()
            ana.do(*command, timeout=180)
            took = world.now() - began
            expect(opened(world, link) == film, "the link does not follow")
            expect(CONTROL or took > (SIZE - PART) / RATE, f"`{command[0]}` sends {SIZE >> 20} MiB in {took:.0f} s")
        return "both keep to the limit"
