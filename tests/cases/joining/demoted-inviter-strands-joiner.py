"""A join waits with nobody told, if its inviter was demoted after making the invite.

Every device runs and every store is up. The former admin spends the invite and enrols nobody. The joiner goes on
waiting "for the inviter's device", and no `status` lists it or says why. Exits 0 if within 35 s the join ends,
either way, or some device lists it as joining. CONTROL=1: the inviter stays an admin.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        office, desk = machine(world, "office", "office", "ben"), machine(world, "desk", "desk", "ana")
        laptop = machine(world, "laptop", "laptop", "cara")
        create(office, "news")
        office.start()
        let_in(office, desk, "news", "--admin")
        desk.start()
        invite = desk.do("invite", desk.root / "news")[0]["invite"]
        if not CONTROL:
            office.do("role", office.root / "news", "ana/desk", "writer")
        status, _, text = laptop.attempt("join", invite, laptop.root / "news", timeout=35)
        reports = [device.do("status")[0] for device in (office, desk)]
        listed = [name for report in reports for name in report["joining"]]
        figure = f"join exits {status} {text!r}; listed as joining: {listed}; the inviter's warnings: {reports[1]['warnings']}"
        rig.expect(status != 75 or listed, figure)
        return figure


rig.bar(check)
