"""`revoke --member ID` takes the member out of one space only, and exits 0 with `done`.

Ben's laptop is in both of the desk's spaces, and the desk is up to date. The help says "Remove a member
with all their devices. Give their name, or the id of one", and `revoke` itself asks for the id when two
people share a name. Given the id, it covers only the space that the id is from. Exits 0 if Ben's laptop
fetches nothing new after a `revoke` that exits 0. CONTROL=1: the member is given by name.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ben")
        for space in ("news", "legal"):
            create(desk, space)
            let_in(desk, laptop, space)
        desk.do("sync")
        id = next(line["id"] for line in desk.do("devices", desk.root / "news") if line["member"] == "ben")

        status, lines, text = desk.attempt("revoke", "--member", "ben" if CONTROL else id[:8], "--since", "1h")
        print("revoke exits", status, states(lines), text)
        for space in ("news", "legal"):
            (desk.root / space / "after.txt").write_text("saved after done")
        desk.do("sync")
        laptop.attempt("sync", timeout=15)
        got = sorted(str(file.relative_to(laptop.root)) for file in laptop.root.glob("*/after.txt"))
        figure = f"revoke said {states(lines)} and exits {status}; Ben's laptop then fetches {got}"
        rig.expect(not got or status != 0, figure)
        return figure


rig.bar(check)
