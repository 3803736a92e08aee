"""`revoke laptop` lets the stolen laptop into a second space, and exits 0 with `done`.

The laptop is in `news`, and has asked to join `legal` with an invite from the desk, which runs no
daemon. It is stolen before the desk's next sync. `revoke laptop` takes it out of `news` and, in the same
run, admits it to `legal`, of which it had fetched nothing. Exits 0 if the laptop gets no document of
`legal` after `done`. CONTROL=1: the desk syncs once before `revoke`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        create(desk, "news")
        create(desk, "legal")
        (desk.root / "legal/sources.txt").write_text("the sources")
        desk.do("sync")
        let_in(desk, laptop, "news")
        invite = desk.do("invite", desk.root / "legal")[0]["invite"]
        status, _, text = laptop.attempt("join", invite, laptop.root / "legal", timeout=3)
        rig.expect(status == 75, f"the join should wait for the desk: {status} {text}")
        if CONTROL:
            desk.do("sync")

        status, lines, text = desk.attempt("revoke", "laptop", "--since", "1h")
        print("revoke exits", status, states(lines), text)
        print("devices of legal:", roster(desk, "legal"))
        laptop.attempt("sync", timeout=15)
        got = sorted(file.name for file in (laptop.root / "legal").glob("*.txt"))
        figure = f"revoke said {states(lines)}; the stolen laptop then fetches {got} from legal"
        rig.expect(not got or "done" not in states(lines), figure)
        return figure


rig.bar(check)
