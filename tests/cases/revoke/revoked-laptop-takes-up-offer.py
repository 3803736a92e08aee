"""A laptop that is revoked and `done` is let into a new space by the desk's next `sync`, and reads it.

The desk and the laptop are paired. The desk made the space `legal` and offered it, and the laptop asked to
enter. It is stolen, and another admin revokes it from the one space that it is in. The desk, which runs no
daemon, then syncs. That lets the laptop in, though offers "stop when either is revoked from any space". With
APART=1 it syncs `news` alone, shows the laptop as revoked, and `sync legal` still lets it in. Exits 0 if the
laptop gets no document of `legal`. CONTROL=1: the laptop has not yet asked to enter when it is stolen.
"""

import os

import rig
from rig import CONTROL
from spaces import create, let_in, machine, pair, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        office = machine(world, "office", "office", "ben")
        create(desk, "news")
        let_in(desk, office, "news", "--admin")
        pair(desk, laptop)
        create(desk, "legal")
        (desk.root / "legal/sources.txt").write_text("the sources")
        desk.do("sync")
        if not CONTROL:
            laptop.attempt("sync", timeout=5)

        rig.expect("done" in states(office.do("revoke", "laptop", "--since", "now")), "not done")
        if not os.environ.get("APART"):
            desk.attempt("sync")
        else:
            desk.do("sync", desk.root / "news")
            print("the desk knows:", roster(desk, "news"))
            desk.do("sync", desk.root / "legal")
        laptop.attempt("sync", timeout=10)
        got = sorted(file.name for file in (laptop.root / "legal").glob("*.txt"))
        figure = f"after `done`, the stolen laptop fetches {got} from legal; its devices: {roster(desk, 'legal')}"
        rig.expect(not got, figure)
        return figure


rig.bar(check)
