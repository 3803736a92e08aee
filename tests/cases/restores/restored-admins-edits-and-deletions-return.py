"""The admin and its store go back to a backup, after she has edited, renamed and deleted files and archived that.

Right: a colleague's device publishes each change again, with no conflict copy, and every `check` passes. A read-only device, which cannot,
says that the stores have lost them until then. CONTROL=1 changes no role, so that nothing is archived.
"""

from folders import found, join, put, settle, tree
from rig import CONTROL, bar, expect
from world import World


@bar
def check() -> str:
    with World(1) as world:
        store, ana = world.stores[0], found(world, "ana", world.stores)
        cai, reader = join(world, ana, "cai"), join(world, ana, "reader", ["--read-only"])
        join(world, ana, "eve")
        for name in ("edited", "renamed", "deleted"):
            put(ana, name, name.encode())
        settle(ana, cai, reader)
        disk, home = store.disk(), ana.backup("old")
        for text in (b"second draft", b"the third draft"):
            put(ana, "edited", text)
            ana.do("sync")
        (ana.folder / "renamed").rename(ana.folder / "moved")
        (ana.folder / "deleted").unlink()
        settle(ana, cai, reader)
        if not CONTROL:
            ana.do("role", ana.folder, "eve", "read-only")
        settle(ana, cai, reader)
        saved = tree(cai)
        store.heal(disk)
        ana.restore(home)
        # She uses all the numbers that she has forgotten, so no head shows what is lost.
        for draft in range(10):
            saved[f"later {draft}"] = b"from after the restore"
            put(ana, f"later {draft}", saved[f"later {draft}"])
            ana.do("sync")
        for device in (ana, reader) * 3:
            device.attempt("sync")
        state = reader.attempt("status")[1][0]["state"]
        expect(CONTROL or state == "needs-attention", f"the reader is {state}, while Ana has {tree(ana)}")
        for device in (cai, ana) * 2:
            device.attempt("sync")
        new = join(world, ana, "new")
        settle(ana, cai, reader, new)
        trees = [tree(device) for device in (ana, cai, reader, new)]
        expect(trees == [saved] * 4, f"the folders hold {trees}")
        checks = [device.attempt("check", device.folder) for device in (ana, cai, reader)]
        expect(not any(status for status, _, _ in checks), f"the checks say {checks}")
        return "every change is back"
