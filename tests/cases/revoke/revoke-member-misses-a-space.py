"""`revoke --member ben` exits 0 with `done`, and Ben's laptop is still in one of the desk's spaces.

The desk is an admin of `news` and `legal`. Another admin let Ben into `legal` since the desk last synced.
The desk turns "ben" into the member ids that it has on disk, which are per space, and so finds nobody in
`legal` even once it has caught up. Exits 0 if Ben's laptop fetches nothing new from either space after
`done`. CONTROL=1: the desk syncs once before `revoke`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, office = machine(world, "desk", "desk", "ana"), machine(world, "office", "office", "cara")
        laptop = machine(world, "laptop", "laptop", "ben")
        for space in ("news", "legal"):
            create(office, space)
            let_in(office, desk, space, "--admin")
        let_in(office, laptop, "news")
        desk.do("sync")
        let_in(office, laptop, "legal")
        laptop.do("sync")
        if CONTROL:
            desk.do("sync")

        status, lines, text = desk.attempt("revoke", "--member", "ben", "--since", "1h")
        print("revoke exits", status, states(lines), text)
        for space in ("news", "legal"):
            (desk.root / space / "after.txt").write_text("saved after done")
        desk.do("sync")
        print("devices of legal:", roster(desk, "legal"))
        laptop.attempt("sync", timeout=15)
        got = sorted(str(file.relative_to(laptop.root)) for file in laptop.root.glob("*/after.txt"))
        figure = f"revoke said {states(lines)} and exits {status}; Ben's laptop then fetches {got}"
        rig.expect(not got or status != 0, figure)
        return figure


rig.bar(check)
