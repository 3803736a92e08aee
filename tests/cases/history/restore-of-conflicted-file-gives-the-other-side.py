"""`restore FILE --version V` of a file that has a conflict copy says "restored", and puts the conflict's other side in FILE, for everyone.

The version that was asked for comes as a new conflict copy.
Right: FILE holds that version, and the other side stays a conflict copy. CONTROL=1 settles the conflict first.
"""

from rig import CONTROL, Rig, bar, expect


@bar
def check() -> str:
    with Rig() as rig:
        ana = rig.found("ana")
        ben = rig.join(ana, "ben")
        ana.write("budget.csv", b"rent,100\n")
        rig.settle(ana, ben)
        ana.write("budget.csv", b"rent,200\n")
        ben.write("budget.csv", b"rent,300\n")
        rig.settle(ana, ben)
        if CONTROL:
            next(ana.folder.glob("budget.conflict-*")).unlink()
            rig.settle(ana, ben)
        copies = {data for path, data in ana.tree().items() if path != "budget.csv"}

        first = ana.do("history", ana.folder / "budget.csv")[-1]["version"]
        ana.do("restore", ana.folder / "budget.csv", "--version", first)
        rig.settle(ana, ben)
        for device in (ana, ben):
            expect(device.tree()["budget.csv"] == b"rent,100\n", "`restore` exits 0, and the file holds another version")
            expect(copies <= {*device.tree().values()}, "the conflict's other side is gone")
        return "the file holds the version that was asked for"
