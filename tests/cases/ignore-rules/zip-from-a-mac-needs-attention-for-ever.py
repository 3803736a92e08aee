"""A source sends a zip that was made on a Mac, and Ana unpacks it. From then on `status` tells her to rename thirty files.

Such a zip has a `._NAME` for each file, apart from it under `__MACOSX`. These are no documents, and their first four bytes say so.

Right: they are ignored in silence, and the scans sync. A document with such a name is still listed.
CONTROL=1 gives them 4,096 bytes, as on a memory stick.
"""

from rig import CONTROL, Rig, bar, expect

FORK = (b"\0\5\x16\7\0\2\0\0" + b"Mac OS X".ljust(16) + b"\0\2").ljust(4096 if CONTROL else 212, b"\0")


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        for number in range(30):
            ana.write(f"tip/scans/{number}.pdf", b"%%PDF page %d" % number)
            ana.write(f"tip/__MACOSX/scans/._{number}.pdf", FORK)
        rig.settle(ana, ben)
        status = ana.attempt("status")[1][0]
        expect(status["state"] == "in-sync" and not status["skipped"], f"{status['state']}, with {status['skipped'][:1]} skipped")
        expect(len(ben.tree()) == 30 and "__MACOSX" not in str(ben.tree()), f"Ben has {list(ben.tree())}")
        ana.write("._notes", b"a week of work")
        skipped = [it["path"] for it in ana.attempt("status")[1][0]["skipped"]]
        expect(skipped == ["._notes"], f"`status` lists {skipped}")
        return "nothing needs attention"
