"""A merge that goes out late brings back a file that was deleted with both edits in it.

Ana and ben edit different lines of one file. Ben's edit is saved, and his device merges the two, but the connection
breaks before the record of that merge is put. Ana's device makes the same merge. She sees both edits, and deletes the
file. Ben's queued merge, which no user wrote, then counts as an edit that beats the deletion. Ben's puts are refused
from each of several points on, since only one of them is that record.

Right: a deletion that saw every edit stands. CONTROL=1 lets ben finish his `sync` before ana deletes the file.
"""

import rig
from folders import found, join, put, settle, tree
from rig import CONTROL
from world import ABSENT, State, World

BASE = b"".join(b"line %d\n\n" % number for number in range(10))


def revives(allowed: int) -> bool:
    with World(1) as world:
        ana = found(world, "ana", world.stores)
        put(ana, "story.txt", BASE)
        ana.do("sync")
        ben = join(world, ana, "ben")
        settle(ana, ben)
        put(ana, "story.txt", BASE.replace(b"line 1", b"ANA"))
        put(ben, "story.txt", BASE.replace(b"line 8", b"BEN"))
        ana.do("sync")
        store, puts = world.stores[0], []
        apply = store.apply

        def failing(who: str, method: str, name: str, body: bytes) -> tuple[int, State]:
            if method == "PUT":
                puts.append(name)
            return (502, ABSENT) if method == "PUT" and len(puts) > allowed else apply(who, method, name, body)

        store.apply = failing
        ben.attempt("sync", timeout=4)
        store.apply = apply
        if CONTROL:
            ben.do("sync")
        ana.do("sync")
        if b"BEN" not in tree(ana)["story.txt"]:
            return False
        (ana.folder / "story.txt").unlink()
        settle(ana, ben)
        return bool(tree(ana))


@rig.bar
def check() -> str:
    for allowed in (7, 6, 8, 5, 9, 7):
        rig.expect(not revives(allowed), f"the deleted file is back, when ben's puts fail after {allowed}")
    return "the file stays deleted"
