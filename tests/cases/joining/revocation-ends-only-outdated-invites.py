"""A revocation ends the invites that it outdates, tells the joiner so, and ends no others.

The laptop has asked to join `legal` and `photos` when the desk revokes it from `news` and `legal` only. It
must be refused by `legal`, and let into `photos`. An invite to `legal` that is made afterwards must work.
So must one to a further space, made by a device that has not synced since another admin's revocation.
"""

import rig
from spaces import create, let_in, machine
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        office = machine(world, "office", "office", "ben")
        for space in ("news", "legal", "photos"):
            create(desk, space)
        let_in(desk, laptop, "news")
        invites = {space: desk.do("invite", desk.root / space)[0]["invite"] for space in ("legal", "photos")}
        for space, invite in invites.items():
            laptop.attempt("join", invite, laptop.root / space, timeout=3)
        desk.do("revoke", "laptop", "--since", "now", "--space", desk.root / "news", "--space", desk.root / "legal")
        desk.do("sync")

        status, _, text = laptop.attempt("join", invites["legal"], laptop.root / "legal")
        rig.expect(status == 1 and "has ended" in text, f"the outdated join exits {status}: {text}")
        laptop.do("join", invites["photos"], laptop.root / "photos")
        let_in(desk, laptop, "legal")

        let_in(desk, office, "photos", "--admin")
        office.do("revoke", "laptop", "--since", "now")
        create(desk, "books")
        let_in(desk, laptop, "books")
        return "only the outdated invite was refused"


rig.bar(check)
