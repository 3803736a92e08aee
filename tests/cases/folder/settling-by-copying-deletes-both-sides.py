"""Two colleagues settle a conflict for the same side, with no race, and the file is deleted for everyone.

Ana deletes the side that has the name. Before he syncs, Ben copies the other side's bytes into the original, as a diff tool does, and
deletes the conflict copy. His device finds the right bytes under the name, and then deletes the version that it has just matched.

Right: the side that both chose stays. CONTROL=1 has Ben sync his choice before Ana syncs hers.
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
        (copy,) = ben.folder.glob("budget.conflict-*")
        chosen = copy.read_bytes()

        (ana.folder / "budget.csv").unlink()
        ben.write("budget.csv", chosen)
        copy.unlink()
        for device in (ben, ana) if CONTROL else (ana, ben):
            device.do("sync")
        rig.settle(ana, ben)
        expect(chosen in ana.tree().values() or chosen in ben.tree().values(), "the side that both chose is in no folder")
        return "the side that both chose stays"
