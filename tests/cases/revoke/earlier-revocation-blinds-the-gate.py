"""A stolen laptop is let into a new space after `done`, because it once left some other space.

The laptop is in `news` and `photos`, and is taken out of `photos` alone. Later the desk invites it to `legal`, and it asks
to enter. It is stolen, and another admin revokes it from `news`. The desk's next `sync` lets it into `legal`. The invite
notes only that the laptop was revoked somewhere, so every later revocation passes for one that its maker knew of.

Right: "A revocation ends the joins and pairing offers that the device had begun" (CHANGELOG.md). CONTROL=1 leaves the
laptop in `photos`.
"""

import rig
from rig import CONTROL
from spaces import create, let_in, machine, roster, states
from world import World


def check() -> str:
    with World(3) as world:
        desk, laptop = machine(world, "desk", "desk", "ana"), machine(world, "laptop", "laptop", "ana")
        office = machine(world, "office", "office", "ben")
        for space in ("news", "photos", "legal"):
            create(desk, space)
        let_in(desk, office, "news", "--admin")
        for space in ("news", "photos"):
            let_in(desk, laptop, space, "--mine")
        if not CONTROL:
            desk.do("revoke", "laptop", "--since", "now", "--space", desk.root / "photos")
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
