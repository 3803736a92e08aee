"""A write is left on one home only, and its restored author has saved past it on the other two. One of those loses that again.

An admin finds the new entries on a single home, and the second refuses its copies. The third wakes, and is slow to read.

Right: the write outlasts that, and the next change of keys brings it to light. CONTROL=1 lets the second home take the copies.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import World


@rig.bar
def check() -> str:
    with World(3) as world:
        ana, (missed, restored, holder) = found(world, "ana", world.stores), world.stores
        ben, _ = join(world, ana, "ben"), join(world, ana, "cy")
        put(ben, "first", b"first")
        settle(ben, ana)
        computer, disk, before = ben.backup("night"), restored.disk(), set(holder.disk())
        missed.fail("refuse")
        (ben.folder / "first").rename(ben.folder / "renamed")
        ben.do("sync")
        entries = set(holder.disk()) - before
        ben.restore(computer)
        missed.heal()
        restored.heal(disk)
        holder.fail("refuse")
        ben.do("attach", ben.folder)
        put(ben, "second", b"second")
        ben.do("sync")
        restored.heal(disk)
        holder.heal()

        restored.retry_after = lambda who, method, name, body: int(method == "PUT" and name in entries and not CONTROL)
        holder.retry_after = lambda who, method, name, body: int(method == "GET" and name in entries)
        ana.attempt("sync", timeout=30)
        restored.retry_after = holder.retry_after = lambda *_: 0
        ana.do("revoke", "cy", "--since", "now", timeout=120)
        ana.do("sync")
        rig.expect({"renamed", "second"} <= set(tree(ana)), f"ben saved both, and ana has {sorted(tree(ana))}")
    return "both writes are kept"
