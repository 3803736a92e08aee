"""A removed home store is switched off once every device has synced. One of them has helped to move.

Right: the store holds no link's copy, revoking the helper and the admin that removed it both reach `done`, the others
still start, and a disk of the helper's opens nothing even if that store comes back beside a backup of another.
CONTROL=1 keeps the store running.
"""

import os
import shutil

import rig
from folders import found, join, opened, put, settle, stop, tree
from rig import CONTROL
from spaces import states
from world import World


@rig.bar
def check() -> str:
    with World(4) as world:
        old, kept, new = world.stores[0], world.stores[1], world.stores[3]
        desk = found(world, "desk", world.stores[:3])
        for number in range(20):
            put(desk, f"{number}.bin", os.urandom(300_000))
        sleeper, helper = join(world, desk, "sleeper"), join(world, desk, "helper")
        second = join(world, desk, "second", ["--admin"])
        settle(desk, sleeper, helper, second)
        link = desk.do("share", desk.folder / "0.bin", "--redundant")[0]["link"]
        copy = world.root / "copy"
        shutil.copytree(helper.home, copy)
        helper.start()
        desk.do("store", "add", desk.folder, new.url, "--staleness", "0s")
        desk.do("store", "remove", desk.folder, old.url)
        stop(helper)
        settle(sleeper, helper, second, desk)
        backup = kept.disk()
        rig.expect(opened(world, link) == tree(desk)["0.bin"], "the link has gone with one of its stores")
        rig.expect(CONTROL or all(state.size < 100_000 for state in old.disk().values()), "the store still holds content")
        if not CONTROL:
            old.fail("silent")

        put(sleeper, "reply.txt", b"a reply")
        settle(sleeper, second)
        rig.expect("reply.txt" in tree(second), "the sleeper's file does not arrive")
        for revoker, lost in ((desk, "helper"), (second, "desk")):
            said = states(revoker.attempt("revoke", lost, "--since", "now", timeout=60)[1])[-1]
            rig.expect(said == "done", f"revoking {lost} says {said}")

        old.heal()
        kept.heal(backup)
        report = helper.crack(copy)
        rig.expect(report["documents"] == 0 and "failed" not in report, f"the disk yields {report}")
        return "done, twice"
