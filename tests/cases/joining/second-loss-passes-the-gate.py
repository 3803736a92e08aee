"""A laptop that the desk once revoked, and took back, is let into a new space after another admin has revoked it for good.

The laptop is mislaid, so the desk revokes it. It turns up and joins `news` again. Later the desk invites it to `legal`, and
it asks to enter. It is stolen, and another admin revokes it. The desk's next `sync` lets it into `legal`: having once asked to
revoke that device, the desk takes every later revocation of it for its own, whose spaces its user chose.

Right: "A revocation ends the joins and pairing offers that the device had begun" (CHANGELOG.md). CONTROL=1 leaves out the
first revocation.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        office = machine(world, "office", "office", "ben")
        for space in ("news", "legal"):
            create(desk, space)
        let_in(desk, office, "news", "--admin")
        let_in(desk, laptop, "news", "--mine")
        if not CONTROL:
            desk.do("revoke", "laptop", "--since", "now")
            laptop.attempt("sync", timeout=10)
            laptop.do("forget", laptop.root / "news", "--force", "--yes")
            let_in(desk, laptop, "news", "--mine")
        (desk.root / "legal/sources.txt").write_text("the sources")
        desk.do("sync")
        invite = desk.do("invite", desk.root / "legal", "--mine")[0]["invite"]
        laptop.attempt("join", invite, laptop.root / "legal", timeout=5)

        rig.expect("done" in states(office.do("revoke", "laptop", "--since", "now")), "set-up: not done")
        desk.attempt("sync")
        laptop.attempt("sync", timeout=10)
        got = sorted(file.name for file in (laptop.root / "legal").glob("*.txt"))
        figure = f"after `done`, the stolen laptop fetches {got} from legal; its devices: {roster(desk, 'legal')}"
        rig.expect(not got, figure)
        return figure


rig.bar(check)
